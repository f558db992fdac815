# A chained transaction lost its isolation level

**Found by** a model testing recent fixes. Case: `wrong-chained-transaction-loses-its-isolation-level`.

**How it showed.** At a connection limit, after `COMMIT AND CHAIN`, an error and `ROLLBACK AND CHAIN`, serializable transactions went on as read committed.

**Cause.** [A fix](chained-commit-needed-a-second-backend.md) begins the chained transaction anew, and gave it its modes by `SET LOCAL`, which an error undoes.

**Fix.** It ends that empty transaction by `COMMIT AND CHAIN`, so the server passes the modes on itself. It costs no round trip.

**Test.** `TestChainedCommitHasItsBarrierOnItsOwnBackendIfThereIsNoOther` in `test/sessions`.
