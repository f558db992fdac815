# A signal with a column's name did nothing

Found by a model testing the fixes of process IDs (`wrong-signal-with-a-column-alias-does-nothing`, now a Go test).

**How it showed.** SQLAlchemy's `SELECT pg_cancel_backend($1::INTEGER) AS pg_cancel_backend_1`, given a login's ID, returned false and cancelled nobody.

**Cause.** The call was recognised only if the text ended behind its parenthesis.

**Fix.** An `AS` and a name may follow, and the query that stands in has that name.

**Cost.** None.

**Test.** `TestSignalKeepsItsColumnsName` and `TestCancelByProcessIDReachesItsClient`.
