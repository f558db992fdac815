# lastval() ran a query for each row

Case: `hang-lastval-in-a-bulk-statement-is-hundreds-of-times-slower`. Found by a model testing the changes to `lastval()`.

**How it showed.** `INSERT .. SELECT .. WHERE id = lastval()` took 7.4 s for 50,000 rows, against 12 ms directly.

**Cause.** Any insert may draw between two calls, so each call ran a query on the server's lock table.

**Fix.** If the hint names all the sequences that the text may draw from, that query runs once, and each call compares only those
sequences' counts. The survey has the server confirm the hint first, since a default that was added elsewhere would give an old value.

**Cost.** That check of the catalog took about 10 ms on a busy machine, so a plain `INSERT .. VALUES` goes without it, and runs the query.
The query still runs for each call in a
cursor, a named portal, `CALL`, `COPY` or `EXECUTE`, in a block that draws nothing, and beside DDL, temporary tables or draws that the hint cannot name.

**Still open.** The check cannot see DDL that commits after its snapshot, so a default that is added then leaves every row with the earlier ID
(`wrong-lastval-misses-a-default-added-meanwhile`). Running the query for each call again would be exact, and 600 times slower in plain use. The backend's own
sign of DDL needs no snapshot, but does not say whether the DDL came after the check's, and any `ANALYZE` gives it. Neither was built.

**Tried.** Confirming the hint only under READ COMMITTED passes that case, but 5,000 rows under REPEATABLE READ took 1.07 s in place of 17 ms (one run, on a busy machine).
And the bug stayed, at any level, for an insert that waits for the migration's lock, since the check comes before that wait. The check cannot move into
the statement as it is, because it changes `search_path` for the transaction. Not kept.

**Tests.** `TestLastvalRunsNoQueryForEachRow` in test/sessions, and "an insert draws between its calls" in its testdata/sequences.txt.
