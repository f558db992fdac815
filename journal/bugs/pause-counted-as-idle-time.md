# A pause counted as idle time

Case: `wrong-pause-ends-clients-by-their-other-timeouts`. Found by a model testing the operator's tools.

**How it showed.** A pause held a pinned client's statement, and its `idle_session_timeout` ended the session.

**Cause.** Its backend had been sent nothing, and so was idle in the server's eyes.

**Fix.** It is sent a Flush, which stops that timer until the next Sync. **Cost.** One write for each transaction of a pinned client that has such a timeout.

**Open.** `wrong-pause-ends-an-inserter-by-its-transaction-timeout`: a parked row's time [counts towards that timeout](pause-counted-as-transaction-time.md), in a pause too.

**Test.** `TestPauseIsNoIdleTimeOfAPinnedClient` in test/operation, which failed without the fix.
