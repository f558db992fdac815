# A backend lost at the Sync left its client silent

Case: `hang-backend-lost-at-the-sync-leaves-its-client-silent`. Found by a model testing how sessions end. No release has it.

**How it showed.** While the synchronous standby was away, a read lost its backend. Its client got the error, and no ReadyForQuery.

**Cause.** The node takes the Sync, and runs the statement before it sends that on, in order to look at its locks. After a loss there it waited for the Sync that it had taken.

**Fix.** The Sync counts as read. The same goes for one that has come during a failed `COPY`, which has no test.

**Cost.** None.

**Test.** The case.
