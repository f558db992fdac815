# Studies at scale

**Problem.** The [wider seeds](drawn-workloads.md#wider-seeds) gave an application 1,300 forms, by tables, `RETURNING` lists, drivers and zones. After 30 s only a third of its rows merged, at a tenth of the direct rate.
With 250 tenants some rows waited for 8 s. The server's CPU for each statement (`log_statement_stats`) and the node's stacks showed five causes.

| Cause | Change |
|---|---|
| Each study waited behind flushes for any backend, which then planned the query of a table's facts: 3 to 9 ms on average, against 2 to run it | A study hands its backend to the next, for up to 100 ms |
| Forms of one table ran side by side, and each proved its functions and read its version | They follow each other, and share that. The version is left to the first check, which compares it anyway |
| A refused form was studied afresh after 1, 2, 4 and 8 s | It takes what another form has read since its own verdict ran out |
| The allowance counted a study's time, which on a crowded server is its wait for a core | A study counts for 3 ms at most, and more with partitions. The allowance is four times as large, and a long line runs eight at a time |
| After a second a row ran alone. On a new node that took a login and a proof, for which sessions queue while they hold their backends | It waits on while the line moves, and so does a Parse. With a bound of 4 s, 2,000 tenants left the line for a longer one. Sessions whose proofs differ now read up to eight at a time |

Each figure is of one run, on four cores of a busy machine, with PostgreSQL 18.

| Load | Before | After | With |
|---|---|---|---|
| The application, seed 3: rows that merge in its tenth second | 30% | 74% | The first four changes, with a smaller allowance, before zones shared a study |
| 250 tenants: the longest wait | 6.0 s | 1.3 s | The rest, and [the look](shared-queue.md#one-look-in-place-of-each-tables-check) |

**One study for all like tenants was not built.** A tenant costs about 4.5 ms, of which its table's facts are 2.4. A digest that shows two tables to be alike must read the same catalogs, for about 0.5.
Like tables already share what their types and functions stand for.

On an 8-core primary, in one run each, the longest wait on a new node was 0.4 s for 250 tenants, 4.4 s for 2,000, and 2.6 s for 3,000 tables. The target of 2 s is **missed** for the last two.
On four cores they got 6 and 2.7 times the rate of passing through. Each backend keeps statements for some 750 tables, and past that prepares one for most rows.
