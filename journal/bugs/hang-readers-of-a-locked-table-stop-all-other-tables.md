# Readers of a locked table stopped all other tables

Case: `hang-readers-of-a-locked-table-stop-all-other-tables`. Found by a model testing at the limits.

**How it showed.** The role's reads and transactions on every other table got 53300 after 30 s.

**Cause.** Each read took a backend to wait on, and only other roles could have a kept place.

**Fix.** A statement that is unlike the crowd is [set apart](../set-apart.md), and may have a kept place.

**Test.** The case, `TestReadersOfLockedTablesLeaveOtherTablesAndRolesAPlace` and `TestModelCrowdShutsOutNoOtherWork`.
