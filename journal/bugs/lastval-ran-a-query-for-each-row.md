# lastval() ran a query for each row

Case: `hang-lastval-in-a-bulk-statement-is-hundreds-of-times-slower`. Found by a model testing the changes to `lastval()`.

**How it showed.** `INSERT .. SELECT .. WHERE id = lastval()` took 7.4 s for 50,000 rows, against 12 ms directly.

**Cause.** Any insert may draw between two calls, so each call ran a query on the server's lock table.

**Fix.** If the hint names all the sequences that the text may draw from, that query runs once, and each call compares only those
sequences' counts. The survey has the server confirm the hint first, since a default that was added elsewhere would give an old value.

**Cost.** That check of the catalog took about 10 ms on a busy machine, so a plain `INSERT .. VALUES` goes without it, and runs the query.
The query still runs for each call in a
cursor, a named portal, `CALL`, `COPY` or `EXECUTE`, in a block that draws nothing, and beside DDL, temporary tables or draws that the hint cannot name.

**Since then.** That check [missed a migration](lastval-missed-a-new-default.md), so more statements run the query.

**Tests.** `TestLastvalRunsNoQueryForEachRow` in test/sessions, and "an insert draws between its calls" in its testdata/sequences.txt.
