# Readings whose time was a field of a passed row were skipped

Case: loss-readings-whose-time-is-a-field-of-a-passed-row-are-skipped-after-a-pause

Found by a model testing merged writes and the judge of late times.

**How it showed.** Code gave `now()` to a field of a row, which went into a function, out of one, or back in the place of `NEW`. After a pause, one of two readings was skipped with no error.

**Cause.** The judge led from a field to its row only for a plain variable, and took no notice of what a trigger returns.

**Fix.** Arguments have their fields too, and what a trigger returns in the place of `NEW` goes to its columns.

**Test.** The case, and `internal/plain/testdata/late.sql`.
