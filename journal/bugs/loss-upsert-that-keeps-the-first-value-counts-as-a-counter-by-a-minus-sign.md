# An upsert that keeps the first value passed for a counter

Case: loss-upsert-that-keeps-the-first-value-counts-as-a-counter-by-a-minus-sign

Found by a model testing the judge of late times.

**How it showed.** `SET net = coalesce(t.net, a - b)` was not refused after a pause, and a reading was dropped.

**Cause.** The fix for held counters caused it. It took a sign anywhere in the value for a sum. With a plus, the judge had done so before.

**Fix.** `coalesce(column, ..)` by itself is no counter.

**Test.** The case, and `internal/plain/testdata/late.sql`.
