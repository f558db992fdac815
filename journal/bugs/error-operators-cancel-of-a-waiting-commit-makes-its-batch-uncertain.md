# An operator's cancel made a whole batch uncertain

Case: `error-operators-cancel-of-a-waiting-commit-makes-its-batch-uncertain`. Found by a model checking a record of clients under faults.

**How it showed.** `pg_cancel_backend` hit a commit that waited for a working standby. All its clients got 08007 and lost their sessions. So did a `COPY` whose `statement_timeout` ran out just at its commit.

**Cause.** Any cancel but the client's own was taken for an order to end the wait.

**Fix.** After any cancel a barrier takes over, for flushes, solo rows, rows that run alone and sessions. A cancel of that barrier ends the wait only if the standby is away, or the client has waited for a second.

**Not chosen.** To outlast every cancel. An operator who cancels all that waits for a lost standby wants the clients free, and 08007 is then the only true answer.

**Cost.** That operator must cancel twice, or terminate.

**Test.** `TestCancelledCommitIsAnsweredOnceTheStandbyHasIt`.
