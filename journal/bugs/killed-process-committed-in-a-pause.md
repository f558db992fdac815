# A killed process's statement committed during a pause

Case: `wrong-statement-of-a-killed-process-commits-in-a-pause`. Found by a model following leads.

**How it showed.** `PAUSE` returned at once, while the server had yet to notice that a process was gone.

**Cause.** A pause knew only the backends of living processes.

**Fix.** After a start, or the end of a process, `PAUSE` waits for the transactions that may be that one's. See [one-leader](../one-leader.md).

**Cost.** Up to 1.5 s for the next `PAUSE`. It fails if such a transaction, anyone's, may be waiting for a standby after `pause-timeout`.

**Test.** The case, in test/known/fixed. `TestPauseDoesNotPassOverTheCommitOfAKilledNode` in test/access.
