# A chain behind COPY TO waited for the standby

Case: `hang-chain-behind-copy-out-waits-for-an-absent-standby`. Found by a model testing the fixes for sessions.

**How it showed.** With the standby away, `COMMIT AND CHAIN` hung in a transaction that had only run `COPY .. TO STDOUT` or `EXPLAIN`.

**Cause.** Those statements counted as work, yet their commit got no raise, which would have shown that nothing was written.

**Fix.** A commit gets a raise if any such work has been noted.

**Cost.** One more statement for those commits.

**Test.** `TestWhatWritesNothingDoesNotWaitForTheStandby` in test/sessions, which failed without the fix.
