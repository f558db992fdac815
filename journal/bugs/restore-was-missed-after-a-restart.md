# Clients outlived a restore that had been restarted

Case: `wrong-clients-stay-after-a-restore-that-was-looked-at-first`. Found by a model testing the operator's tools.

**How it showed.** A client stayed connected, and its 200 rows were gone.

**Cause.** A loss needed both a lower position in the log and a lower transaction ID, and a shutdown had begun a new segment.

**Fix.** After a clean start the transaction ID decides alone. See [successors](../successors.md).

**Cost.** None that was noticed.

**Test.** `TestNoRowGoesAstrayAndNoClientOutlivesItsRows` in test/access.
