# A reading that was tested against a variable was skipped

Case: loss-held-reading-that-is-tested-against-the-latest-second-in-a-variable-is-skipped

Found by a model testing the judge of late times.

**How it showed.** A function read the latest time into a variable, and inserted if that was below the present second. After a pause one of two calls stored nothing.

**Cause.** The rule for keys without an index looked for the column's own name in the condition.

**Fix.** It spells variables out, as the rule for guards does.

**Test.** The case, and `internal/plain/testdata/late.sql`.
