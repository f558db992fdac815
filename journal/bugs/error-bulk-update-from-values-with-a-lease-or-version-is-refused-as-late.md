# A bulk update from a list got 40001

Case: error-bulk-update-from-values-with-a-lease-or-version-is-refused-as-late

Found by a model testing merged writes and the judge of late times.

**How it showed.** In a pause, `UPDATE .. FROM (VALUES ..) v (id, expires)` was refused for any test of the stored `expires`.

**Cause.** The fix for lists with aliases caused it. It made the name a variable, so the column of that name lost its exemptions.

**Fix.** A field's value is kept apart from the variables, and only adds to what its name may have.

**Test.** The case, and `internal/plain/testdata/late.sql`.
