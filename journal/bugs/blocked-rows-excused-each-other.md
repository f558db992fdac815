# Rows behind one lock outlived their timeouts

Case: `wrong-blocked-rows-outlive-their-timeout`. Found by a model testing recent fixes to merging.

**How it showed.** 300 inserts with a timeout of 1 s needed one locked parent row. The last 57014 came after up to 3.5 s, and with `transaction_timeout` 134 rows were stored after 8 s.

**Cause.** Each failed flush [counted as another's fault](parked-rows-timed-out-behind-blocked-ones.md) for all other rows, although they needed the same lock. Each extension
also counted as a setback by DDL, so after eight a row was replayed, with a whole new timeout.

**Fix.** A row that has lost time to blocked ones gets 500 ms more at most, and nothing once it has itself been waiting for a lock. Such an extension is no setback.
Time that is lost only to bad or slow rows counts as before, since one slow row can cost its batch more than a second.

**Cost.** A free row that loses more than its timeout and 500 ms to blocked ones gets 57014.

**Test.** `TestRowsBehindOneLockKeepTheirTimeouts` in internal/merge, under a fake clock.

**Left.** [Rows with one parent](crowd-was-tried-row-by-row.md) are known to need its lock. For others nothing tells until they have been tried, so their timeout can be late by that bound
(`wrong-crowd-behind-one-lock-times-out-late`), or end a free row (`wrong-free-row-times-out-behind-many-blocked-ones`). Any other bound makes one of the two worse.
