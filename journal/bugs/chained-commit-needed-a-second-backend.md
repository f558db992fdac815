# `COMMIT AND CHAIN` needed a second backend

Case: `wrong-commit-and-chain-gets-08007-at-a-connection-limit`. Found by a model that tested the fixes for durability.

**How it showed.** A role at its connection limit, or without `pg_stat_get_activity`, got 08007 for a commit behind a trigger with `DO NOTHING`.

**Cause.** Such a commit needs a [barrier](../durable-commits.md), and with the next transaction open only another backend could run one.

**Fix.** If no other backend can be had and the new transaction has done nothing, the client's backend ends it, runs the barrier, and begins one with the same modes.

**Judged on paper.** Leaving the barrier out for a commit that has a transaction ID is wrong: one that wrote only to unlogged tables waits for nothing.

**Cost.** At a limit, a second passes before the node gives up on another backend. `now()` in the new transaction is that much later.

**Later.** That came only after a question inside the new transaction, which took its snapshot, so `SET TRANSACTION` failed (`wrong-chain-refuses-an-isolation-level-at-a-connection-limit`, found by a model
that fuzzed commits). It now comes first, at the cost of a few round trips. `TestCommitInTheMiddleOfARequestNeedsNoSecondBackend` failed without that.

**Since then.** Most such commits [need no barrier](commit-that-goes-on.md).

**Test.** `TestChainedCommitHasItsBarrierOnItsOwnBackendIfThereIsNoOther`.
