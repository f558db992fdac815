# The node imitated what would follow a refusal

Cases: `wrong-timed-out-dynamic-call-..`, `wrong-refused-reset-fails-a-stored-row`, `crash-refusal-after-login-ends-a-postgresjs-process`, `limit-refused-savepoint-..`, `limit-unproved-select-..` and
`wrong-statement-whose-first-run-timed-out-..`. Found by models that ran drivers on a full pool.

**Cause.** A server never refuses a valid `SET`, `SAVEPOINT` or Parse, so no driver has a way on from that, and the node guessed one for each.

**Fix.** [One rule](../refusals.md). In the last case a statement that no server had described was stood in for by an empty one, which has no parameters. It now gets 25P02 at once.

**Tests.** `TestRefusalIsJudgedByTheStatementsThatWouldHaveRun` and `TestSessionOutlivesARefusalUnlessItReliesOnIt` in test/sessions, and the cases.
