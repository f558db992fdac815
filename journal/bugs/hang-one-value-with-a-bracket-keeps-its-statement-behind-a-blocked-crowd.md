# A bracket in a value kept its statement behind a crowd

Case: `hang-one-value-with-a-bracket-keeps-its-statement-behind-a-blocked-crowd`. Found by a model testing new fixes of the pool. No release has had it.

**How it showed.** That read waited for the migration, and then so did all of its shape.

**Cause.** A text that is not safe to try counted as one that needs a locked table.

**Fix.** It keeps its place untried.

**Test.** The case, which is timed, and `TestReadersOfLockedTablesLeaveOtherTablesAndRolesAPlace`.
