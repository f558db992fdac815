# An upsert of a document passed for a counter

Case: loss-upsert-that-drops-a-json-key-counts-as-a-counter-after-a-pause

Found by a model testing merged writes and the judge of late times.

**How it showed.** `doc = t.doc - 'error' || excluded.doc` was not refused after a pause, and one of two values was lost.

**Cause.** The fix for held counters caused it. It took any `column - x` for a sum, and looked only for a condition on the same column.

**Fix.** The column must be known to be a number, and no stored column may choose its value.

**Test.** The case, and `internal/plain/testdata/late.sql`.
