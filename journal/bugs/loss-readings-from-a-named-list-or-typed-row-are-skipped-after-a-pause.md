# Readings from a list or a typed row were skipped

Case: loss-readings-from-a-named-list-or-typed-row-are-skipped-after-a-pause

Found by a model testing merged writes and the judge of late times.

**How it showed.** A row's field had the clock, and got another name by its place, as in a `UNION` or a loop's variable. After a pause one of two readings was skipped.

**Cause.** The fixes for job queues and lists caused it. They let a field be found by its own name alone, and listed the ways in which it could be renamed.

**Fix.** That list is turned round. Any name may have a field, unless the row is taken apart by `unnest` or `VALUES` in a statement that has no star.

**Test.** The case, and `internal/plain/testdata/late.sql`.
