# A killed client's next request still ran

**Found by:** a model testing the operator's tools.

**How it showed:** a `COMMIT` sent after the console's `KILL` had returned committed in about 9% of 600 tries. A client whose insert was half sent was not ended at all.

**Cause:** `KILL` sets a flag and wakes the session. The session looked at the flag before each wait, but not after one that returned a message, and its
wait for the rest of a request ignored wake-ups.

**Fix:** it looks after both reads. The flag is set before `KILL` returns, so whatever was sent later is read later.

**Test:** `TestNothingSentAfterAKillRuns`.
