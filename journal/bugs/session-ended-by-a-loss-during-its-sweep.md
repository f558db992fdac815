# A session was ended by a loss during its sweep

**Found by:** CI (`TestShortCampaignWithUpdates`), once. Forty more runs did not repeat it.

**How it showed:** A node was upgraded, and then its backends were terminated. About 1.5 s later nine of its clients got 57P01 at once, each for a request that had not run, and were closed.

**Cause:** If a plain statement's backend was lost before its review, the session went on. If the loss showed only in the sweep behind the review, it ended, although the node knew no less.
A new process's backends all fail their first check, so all are swept. Their sessions queued for one look-up, which waited for a backend while the dead ones kept their places.

The run's own log did not show this. A build with extra logging, and a deck of only those two faults, did: reviews of lost backends took up to 1.4 s, and most of the sessions that ended had lost theirs in the sweep.
The first guesses were wrong: a purge's eviction, a remembered refusal of a login, and the older process being barred.

**Fix:** Every such loss is a doubt. The backend is closed, the reply leaves at once, and the proofs are checked ahead of the next request. The look-up on behalf of a lost backend is deleted.

**Cost:** A session whose backend is lost in its check forgets its sequence values, as one in doubt did before.

**Test:** `TestSessionOutlivesACutBehindAPlainStatement` cuts at each message of the check and the sweep. Before the fix, the session ended from the 18th message on.
