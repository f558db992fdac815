# A look-up in a free partition timed out

Case: `wrong-look-up-in-a-free-partition-gets-anothers-lock-timeout`. Found by a model testing locks under merged look-ups.

**How it shows.** While one partition was locked, inserts that looked a value up in another got 55P03. The release held them for as long as the lock lasted.

**Cause.** Any wait in a Bind was blamed on all of the table's rows. But with a custom plan, a row's own values decide what its Bind locks. [An earlier fix](another-partitions-lock-timed-an-update-out.md) had excepted only updates by key.

**Fix.** For every row that looks up or runs code, only a wait in the Parse counts for all. In a retry, a wait in the Bind blocks that row alone, and the others go on.

**Cost.** Such a crowd is tried row by row.

**Test.** `TestLookUpInAFreePartitionGetsNoLockTimeout`.
