# A foreign key's test ran the other table's index

Case: `leak-foreign-keys-test-runs-the-other-tables-index`. Found by a model that tried twenty ways past [the check beside other tables' DDL](../many-tables.md). 0.3.1 has it too.

**How it showed.** A parent had an index on a call with constant arguments, of a function that claims to be immutable and makes a setting. An insert into its child left that setting to the backend's next client.

**Cause.** The key's test is a query on the other table, and the planner folds such a call when it loads that table's indexes. The proof followed a key only where it has an action.

**Considered.** To prove a read of the other table. That brings its policies, which the test skips, and its columns, by which late times are judged.

**Fix.** A table's definition has the indexes at the other end of its keys, if they call a function of the database's own. A write is proved with them.

The same leak then showed by that table's statistics, and by its partitions' indexes and checks. Those are now read too, with the partition keys.

**Merged rows** run the same test. Their client did not get the setting, and other clients did. Now a table does not merge if an index of a parent calls a function of the database's own that takes no column.
To vet the parent's indexes like the table's own would also have stopped the children of a parent with an ordinary SQL function in an index.

**What stays.** A merged table's version covers neither its parents' statistics nor their partitions, so those are not read for it. The case shows the first. By the code, a call is also missed inside a SQL function that takes a column and is inlined.
