# A foreign key's test ran the other table's index

Case: `leak-foreign-keys-test-runs-the-other-tables-index`. Found by a model that tried twenty ways past [the check beside other tables' DDL](../many-tables.md). 0.3.1 has it too.

**How it showed.** A parent had an index on a call with constant arguments, of a function that claims to be immutable and makes a setting. An insert into its child left that setting to the backend's next client.

**Cause.** The key's test is a query on the other table, and the planner folds such a call when it loads that table's indexes. The proof followed a key only where it has an action.

**Considered.** To prove a read of the other table. That brings its policies, which the test skips, and its columns, by which late times are judged.

**Fix.** A table's definition has the indexes at the other end of its keys, if they call a function of the database's own. A write is proved with them.

The same leak then showed by that table's statistics, and by its partitions' indexes and checks. Those are now read too, with the partition keys.

**Merged rows** run the same test. Their client did not get the setting, and other clients did. Case: `leak-merged-rows-foreign-key-runs-the-parents-statistics`.

The first fix stopped a table from merging if a parent's index had a call that takes no column. That was a list of one trigger. Eight more are in the case:
the parent's statistics, a partition's index or check, a call inside an inlined SQL function, in an argument's default or in a domain's check, `coalesce(1, id)`, whose column the planner drops,
a body that is replaced later, and the statistics of the table itself under an update.

| Option | Verdict |
|---|---|
| Vet the parents' expressions like the table's own | It stops the children of any parent with an ordinary SQL function in an index, or with PostGIS, and makes their plans ones that run code |
| Refuse any function of the database's own there | The same loss, and more |
| **Prove only what the planner can run, apart from the plan** | Chosen |

The planner can run a function if it is inlined, has a computed default, or is immutable and has no column as a whole argument. Such a one must be proved to only compute, and all the others are watched by name.
A table's version now covers its statistics on expressions, the parents of its partitions' own keys, and all parents' partitions. So a child of over 200 partitions sends a batch again after an `ANALYZE` of one, as such a table itself does.

**A read runs checks too.** Case: `leak-read-runs-a-function-in-its-tables-check`. We had taken it that the planner simplifies only the checks of partitions and heirs. It does so for any table in a `UNION ALL`, and for all under `constraint_exclusion = on`.
To prove a read with all of its table's checks would pin the readers of a table whose check has a function in another language. So it is proved only with the calls that the planner can run, by the rule above.
