# A parallel pg_dump ran out of pins

Cases: `wrong-pg-dump-with-ten-jobs-fails`, `wrong-parallel-dump-still-pins`. Found by a model testing the operator's tools.

**How it showed.** `pg_dump --jobs 10` failed through an idle node.

**Cause.** Each of its connections calls `set_config` with a name from `pg_settings`. A computed name pinned the backend, and there were nine pins.

**Fix.** The budget [follows what the server has free](../shared-budget.md#sizing-from-the-server), about two thirds of it may be pinned, and a
statement waits for a pin.

That left 18 jobs without pins on 24 backends. But the statement ends in `FROM pg_settings WHERE name = '..'`, so its name is now taken from there, and it pins nothing.

**Cost.** None.

**Test.** `TestParallelDumpWorksWithDefaultSettings` in test/access, and "a setting is made only if .." in test/sessions/testdata/unmovable.txt.
