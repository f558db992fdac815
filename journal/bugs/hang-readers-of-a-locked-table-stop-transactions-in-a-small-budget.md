# Readers of a locked table stop transactions in a small budget

**Open.** Case: `hang-readers-of-a-locked-table-stop-transactions-in-a-small-budget`. Found by the model that [set statements apart](../set-apart.md).

**How it shows.** Under a budget of 12, work on another table gets 53300.

**Cause.** One place is kept for flushes, and one for another role. Any statement may turn out to wait, and would then shut out either.

**Tried.** A lone read got the other role's place, and [shut that out](hang-read-that-is-set-apart-takes-the-place-kept-for-other-databases.md). A further kept place would cost every load one of its 1 to 8 backends.
