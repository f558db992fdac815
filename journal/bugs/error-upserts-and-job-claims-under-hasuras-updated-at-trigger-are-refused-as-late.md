# Writes under a trigger that returns a copy of NEW got 40001

Case: error-upserts-and-job-claims-under-hasuras-updated-at-trigger-are-refused-as-late

Found by a model testing the judge of late times.

**How it showed.** After a pause, each upsert under the usual `_new := NEW; _new.updated_at = now(); RETURN _new` was refused.

**Cause.** The fix for passed rows caused it. It gave all that such a row has to every column.

**Fix.** A returned variable's fields go to the columns of their names. Filling `NEW` from a document rounds nothing by itself.

**Test.** The case, and `internal/plain/testdata/late.sql`.
