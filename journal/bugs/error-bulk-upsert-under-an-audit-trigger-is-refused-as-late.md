# A bulk upsert under an audit trigger got 40001

Case: error-bulk-upsert-under-an-audit-trigger-is-refused-as-late

Found by a model testing merged writes and the judge of late times.

**How it showed.** Once any code said `row.field := now()`, each held `INSERT .. SELECT * .. ON CONFLICT` was refused.

**Cause.** The fix for rows that are copied whole caused it. It gave such a value to every star.

**Fix.** Only that variable has it. If its type is known, `VALUES (row.*)` gives each field to its own column.

**Test.** The case, and `internal/plain/testdata/late.sql`.
