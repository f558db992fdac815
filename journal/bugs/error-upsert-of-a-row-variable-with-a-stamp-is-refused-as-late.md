# An upsert of a stamped row got 40001

Case: error-upsert-of-a-row-variable-with-a-stamp-is-refused-as-late

Found by a model testing the judge of late times.

**How it showed.** A function stamped a field of its argument, and upserted that row by its ID. After a pause it was refused.

**Cause.** The fix for passed rows caused it. It gave one field's clock to all the others.

**Fix.** Only the whole row has all its fields. An argument's type is looked up, and `SELECT row.*` fills columns by their places too.

**Test.** The case, and `internal/plain/testdata/late.sql`.
