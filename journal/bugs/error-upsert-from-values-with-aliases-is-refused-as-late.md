# An upsert from a list with aliases got 40001

Case: error-upsert-from-values-with-aliases-is-refused-as-late

Found by a model testing real clients and schemas.

**How it showed.** In a pause, an insert from `(VALUES ..) v (a, b, c)` and a function with `SELECT id, now() INTO a, b` were refused as late, though their key had no time. 0.4.0 served them.

**Cause.** The judge of late times caused it. It gave each value of such a list to all of its names.

**Fix.** Each goes to the name at its place, if both lists are spelled out and equally long.

**Test.** The case, and `internal/plain/testdata/late.sql`.
