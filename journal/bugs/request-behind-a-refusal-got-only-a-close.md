# A request behind a refused one got only a close

Case: `crash-select-refused-in-an-outage-ends-pipelining-session`, which is now narrower. Found by a model's fault campaign.

**How it showed.** The database was down, and a `SELECT` timed out. The insert that had been sent behind it got an orderly close, which makes its row uncertain.

**Cause.** The session ends if a refused statement may have left a lock or a setting and more has been sent. It ended without reading that.

**Fix.** The next request gets 08006 and ReadyForQuery, as after a lost backend, and the session then ends. A pinned or listening session still ends at once, since it must not pretend to release what it holds.

**Cost.** None.

**Open.** The session still ends. Judged on paper: with the database down, nothing shows that the name is no view or function that sets a tenant or takes a lock, and an insert under the wrong setting is worse than a closed connection.

**Test.** `TestRequestBehindARefusedLockLearnsThatItHasNotRun` in test/sessions, which failed without the fix.
