# A barrier on another backend was given up

Cases: `hang-barriers-pile-up-while-standby-is-away`, `wrong-commit-and-flush-gets-08007-while-standby-is-away`. Found by a model testing faults.

**How it showed.** While the standby was away, a `COMMIT` with a Flush behind it got 08007. Each such request left two server processes, until `max_connections` was full.

**Cause.** A [barrier](../durable-commits.md) that is needed before a request's end ran on a look-up's backend, which is closed after `connect-timeout`.
A process that waits for a standby does not notice that.

**Fix.** Behind a Flush, the client's own backend runs the barrier, for as long as it takes. A look-up that is given up is cancelled.

**Cost.** Such a request waits for an absent standby without a bound, as a direct commit does. A barrier that is given up costs one cancel request. Not timed.

**Tests.** `TestCommitInTheMiddleOfARequestNeedsNoSecondBackend` and `TestBarrierOnAnotherBackendLastsAsLongAsItsClient` in test/sessions.

**Since then.** The wait on another backend has [no bound either](commit-that-goes-on.md).
