# A restart failed the held statement of a chained client

Case: `wrong-restart-in-a-pause-ends-a-chained-client-whose-statement-waits`. Found by a model testing [a fix](restart-ended-plain-sessions.md).

**How it showed.** A client that had chained sent its next statement in a pause, and got 08006 after the restart.

**Cause.** Its block no longer counted as empty once the statement had passed the gate, though nothing was sent.

**Fix.** It does.

**Cost.** None.

**Test.** The case, in test/known/fixed.
