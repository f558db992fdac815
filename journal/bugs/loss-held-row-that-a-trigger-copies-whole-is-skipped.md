# A held row that a trigger copied whole was skipped

Case: loss-held-row-that-a-trigger-copies-whole-is-skipped

Found by a model reading the judge of late times.

**How it showed.** A trigger ran `INSERT .. VALUES (NEW.*) ON CONFLICT DO NOTHING` under a key in seconds. After a pause, two rows were confirmed and one was copied.

**Cause.** The judge gave `NEW.*` to the first column alone. Nor did it lead from a field of a variable to the whole.

**Fix.** `NEW.*` fills the columns by their places, and any other `.*` may fill each. A field and its variable lead to each other.

**Test.** The case, and `internal/plain/testdata/late.sql`.
