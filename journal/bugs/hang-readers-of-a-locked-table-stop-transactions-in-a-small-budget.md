# Readers of a locked table stop transactions in a small budget

**Open.** Case: `hang-readers-of-a-locked-table-stop-transactions-in-a-small-budget`. Found by the model that [set statements apart](../set-apart.md).

**How it shows.** Under a budget of 24, a transaction on another table gets 53300. A lone read gets through.

**Cause.** One place is kept for flushes, and one for another role. A transaction may block at its second statement, and would then shut out either.

**Left to try.** A further kept place, which would cost every load one of 3 to 19 backends.
