# An added column broke a prepared call

Case: `wrong-added-column-breaks-a-prepared-call-of-a-function`. Found by a model comparing drivers' replies with direct ones.

**How it showed.** After `ADD COLUMN`, a prepared `SELECT * FROM f(..)` that returns the table's rows got 0A000 at each use. Directly it keeps its columns.

**Cause.** The server's statement depends on the function and not on the table. The node parses it again, and the star finds more.

**Fix.** The star is spelled out as it was, if the query reads only that function, and the proof has the same definition of it as at the first use.
Backends keep no copy of such a query, since another client's `DISCARD PLANS` would make the server itself fail that.

**Cost.** Such a query is parsed in each transaction. After the migration it is parsed twice, and does not merge, until its client prepares it again.
It also goes on where directly a dropped plan would fail it at last, as after `CREATE SCHEMA`.

**Test.** `TestStarOfACallKeepsItsColumns` in test/sessions.

**Still open.** `wrong-renamed-column-or-type-breaks-a-prepared-statement`. A description does not tell a renamed column from one that was dropped and added, nor which of a join's sources has changed.
