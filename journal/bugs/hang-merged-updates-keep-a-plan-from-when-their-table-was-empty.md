# Merged updates kept a plan from when their table was empty

Case: hang-merged-updates-keep-a-plan-from-when-their-table-was-empty

Found by a model testing at the limits.

**How it showed.** After a backlog had come to an empty table, each merged update read all of its tenant's rows by the wrong index.

**Cause.** A flush's plan is generic, and lasted until the next `ANALYZE`. On an empty table all indexes cost the same. Deletes, foreign keys, triggers' look-ups and merged reads showed the same.

**Fix.** A flush [asks for the sizes](../leaving-the-server-no-worse.md#plans-that-a-table-outgrows) of the tables that it searches. A merged read that is costly is parsed anew each second.

**Tests.** The case, `TestPlansFollowATableThatGrows` and `TestMergedReadsPlansFollowATableThatGrows`.
