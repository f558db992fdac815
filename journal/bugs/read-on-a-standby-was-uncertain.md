# A read on a standby was uncertain

Case: `wrong-read-on-a-standby-is-uncertain-after-a-conflict`. Found by a model following leads.

**How it showed.** A conflict with recovery ended a Query with FATAL 40001, and the client got 08007, so it did not repeat the read.

**Cause.** Each lost Query that would end its transaction counted as uncertain.

**Fix.** Where a standby says that it has interrupted its backend, a Query that has not come to a commit gets that error.

**Cost.** None.

**Not taken.** Calling nothing on a standby uncertain. It may have been promoted since its last report.

**Test.** The case, in test/known/fixed.
