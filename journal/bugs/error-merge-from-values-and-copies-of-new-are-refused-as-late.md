# MERGE from a list, and a mirror of NEW, got 40001

Case: error-merge-from-values-and-copies-of-new-are-refused-as-late

Found by a model testing merged writes and the judge of late times.

**How it showed.** In a pause, `MERGE .. USING (VALUES ..)` and an insert whose trigger copies `VALUES (NEW.*, TG_OP)` were refused as late. 0.4.0 served them.

**Cause.** The judge of late times caused it. It followed a list only behind `FROM`, and `NEW.*` only as the last value.

**Fix.** It follows both there too.

**Test.** The case, and `internal/plain/testdata/late.sql`.
