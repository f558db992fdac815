# A held write whose guard was in a variable beat a newer one

Case: loss-held-write-whose-guard-is-an-age-in-a-variable-beats-a-newer-one

Found by a model testing merged writes and the judge of late times.

**How it showed.** A function read `now() - at` into a variable, and wrote if that was positive. After a pause it overwrote a later write.

**Cause.** Any constant that was loose, or in a subquery's own condition, counted as the span of a lease.

**Fix.** A condition is judged with its variables spelled out, and such constants are no span.

**Test.** The case, and `internal/plain/testdata/late.sql`.
