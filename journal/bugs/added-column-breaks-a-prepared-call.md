# An added column breaks a prepared call

Cases: `wrong-added-column-breaks-a-prepared-call-of-a-function` and `wrong-renamed-column-breaks-a-prepared-call`. Found by a model comparing drivers' replies with direct ones.

**How it shows.** After `ADD COLUMN`, a prepared `SELECT * FROM f(..)` that returns the table's rows gets 0A000 at each use. Directly it keeps its columns until something drops its plan.

**Cause.** The server's statement depends on the function and not on the table. The node parses it again, and the star finds more.

**Tried, and undone.** The star was spelled out as it had been, if the query read only that function and the proof had the same definition as at its first use. That made the first case right on 15 and 18. A model testing it found two bugs of plain use:

- The proof has a name's functions in all schemas. Under another tenant's path, whose function returned one more column, the query succeeded without that column. Directly it gets 0A000.
- Backends could keep no copy of such a query, since any dropping of plans makes the server itself fail that. Prepared calls fell from 8,750 to 4,340 a second, with no migration at all.

**Fix.** Nothing is done until a copy's result differs, where the statement would fail. Then one look at the catalog, on another backend, must explain each difference:
a column of a called function's row type, whose row in `pg_attribute` is newer than all that ends a plan. Those are the named functions and relations, and any schema or operator.
A view or an `ANALYZE` since the Parse rules it out, as does the client's other path, role, first temporary table or `DISCARD PLANS`. The query then runs as a subquery, which gives the old columns.
A backend still keeps such a copy, and forgets it only when it drops its plans.

With 30 clients on 10 backends, three kinds of function and two new columns, no call got 0A000.

**Cost.** After such a migration, each use costs a look-up and a second Parse, and does not merge, until the client prepares again.

**Left.** These still get 0A000, since more columns could change their rows or the old column is not certain: `DISTINCT`, set operations, natural joins, `ORDER BY 1`, writes, and a renamed column behind a dropped one.
So does a text that has a new or renamed column's name. A model testing the fix showed that it gave wrong values (`wrong-prepared-call-silently-reads-a-new-column-in-place-of-its-own-name`).
A plan that ended between the last use and the migration is taken to have been made again.

**Still open.** `wrong-renamed-type-breaks-a-prepared-statement`. This way does not reach it, nor [a renamed label](prepared-statement-lost-its-enum-label.md): the Parse itself fails, which ends the client's transaction,
and the catalog no longer has the old name. Left to try: reading types and labels at each Parse, and verifying them ahead of each use.

**Test.** test/sessions/testdata/rowtypes.txt.
