# A cancel between two round trips was lost

Case: `hang-cancel-between-two-prepared-reads-of-a-batch-is-lost`. Found by a model testing clients.

**How it showed.** A cancelled batch went on, waited for its lock and committed.

**Cause.** The node waits for each prepared read's description before it sends more. The server ignores a cancel while it is idle, and the node did not look at its own note of that.

**Fix.** Once a request has had any such round trip, a cancel fails it ahead of the next statement's Parse, Describe, Bind, Execute or Query. A `COMMIT` or `ROLLBACK` is left to run. It costs nothing.

**Test.** `TestCancelBetweenRoundTripsStopsTheRest`.
