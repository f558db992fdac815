# The first rules for rounded times had gaps

Cases: `loss-rows-keyed-by-the-clock-and-a-random-suffix-are-dropped`, `loss-writes-of-one-batch-return-one-version-rounded-from-the-clock`, `wrong-upsert-with-a-millisecond-time-no-longer-merges-on-a-partial-key`. Found by a model testing the changes to merging.

**How it shows.** Rows were dropped whose key is the clock's millisecond and two random digits. Updates got one version, if only its reader rounds it. And upserts on a partial index had stopped merging.

**Cause.** [Those rules](writes-of-one-row-shared-a-version.md) took any call of `random()` for a unique part, looked only at how a time is stored, and wanted a parameter for each column of a key.

**Fix.** Only a sequence or a UUID makes a value unique. Any `SET` of the running clock gets a commit for each write of a key. A key's columns may be enums, booleans, `char(n)` or rounded timestamps, whose values are tested row by row. They may be constant, and its index may have a condition on such columns.

**Cost.** Hot keys that are stamped with `clock_timestamp()` gain nothing from merging.

**Test.** Further entries in `sametime_test.go`, and the third case.
