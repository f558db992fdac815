# A barrier ran under a flush's timeouts

Found by a model's fault campaign.

**How it showed.** Rows that `DO NOTHING` had skipped got 08007 when the server stalled for a second.

**Cause.** The [barrier](../durable-commits.md) behind their flush turns that backend's `statement_timeout` of 800 ms off, but the statements which do so still run under it.
Any error counted as a lost backend. Nobody else had sent the cancel: a timeout that is noticed only in the next statement is reported as a user's request.

**Fix.** A barrier that has timed out or been cancelled runs again. One that stops waiting for its standby still makes its rows uncertain.

**Cost.** None: such a row now waits, where it failed.

**Test.** `TestCancelledBarrierRunsAgain` in internal/merge/flush, seen to fail without the fix. By hand, 100 stops of the flush backends for 0.9 s gave 5 such errors
on PostgreSQL 15 and 13 on 18. With the fix 14 and 11 barriers were cancelled, and no client got an error.
