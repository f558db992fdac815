# An added column breaks a prepared call

Cases: `wrong-added-column-breaks-a-prepared-call-of-a-function` and `wrong-renamed-column-or-type-breaks-a-prepared-statement`, which are open. Found by a model comparing drivers' replies with direct ones.

**How it shows.** After `ADD COLUMN`, a prepared `SELECT * FROM f(..)` that returns the table's rows gets 0A000 at each use. Directly it keeps its columns until something drops its plan.

**Cause.** The server's statement depends on the function and not on the table. The node parses it again, and the star finds more.

**Tried, and undone.** The star was spelled out as it had been, if the query read only that function and the proof had the same definition as at its first use. That made the first case right on 15 and 18. A model testing it found two bugs of plain use:

- The proof has a name's functions in all schemas. Under another tenant's path, whose function returned one more column, the query succeeded without that column. Directly it gets 0A000.
- Backends could keep no copy of such a query, since any dropping of plans makes the server itself fail that. Prepared calls fell from 8,750 to 4,340 a second, with no migration at all.

An error on which many drivers prepare again is better than either.
