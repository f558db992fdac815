# A full queue of notifications made rows uncertain

Case: `wrong-full-notification-queue-makes-rows-uncertain`. Found by a model testing merged writes.

**How it shows.** A row whose trigger notifies got 08007 and lost its session. Directly it gets 54000.

**Cause.** That error comes at the Sync, and was not among those known to precede the commit.

**Fix.** It is now. The server raises it in `PreCommit_Notify`.

**Cost.** None.

**Test.** The case.
