# A joining node took the reserves of one whose statements waited

Cases: `hang-joining-node-stops-merged-inserts-behind-lock-waiters` and `hang-joining-node-takes-the-place-for-commit-prepared`. Found by a model that tested a neighbouring fix.

**How it showed.** 48 statements waited for a lock while another node started. Inserts into other tables then got 53000, and `COMMIT PREPARED` got 53300.

**Cause.** The budget shrank below the leases that were out, which left no place for anything else.

**Fix.** The budget follows a smaller share only as the leases from before end. Later ones do not count, so it does shrink on a busy node.

**Cost.** The joining node gets its full share later, and a few backends may come out of the tenth for direct logins.

**Test.** `TestJoiningNodeTakesNoReserveFromOneWhoseStatementsWait` in test/access, which failed without the fix.
