# Writes stayed READ COMMITTED after a reload to SERIALIZABLE

Case: `wrong-writes-stay-read-committed-after-a-reload-to-serializable`. Found by a model testing rows that share a batch.

**How it shows.** Merged upserts escaped the server's checks, so a transaction committed that directly gets 40001.

**Cause.** The default level was part of a table's version, which is compared only when the server has planned the check anew. A reload does not cause that.

**Fix.** Each flush tests the level, `array_nulls` and `transform_null_equals`.

**Cost.** Three settings are read for each flush.

**Test.** The case.
