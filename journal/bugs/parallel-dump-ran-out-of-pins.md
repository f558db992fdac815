# A parallel pg_dump ran out of pins

Case: `wrong-pg-dump-with-ten-jobs-fails`. Found by a model testing the operator's tools.

**How it showed.** `pg_dump --jobs 10` failed through an idle node.

**Cause.** Each of its connections calls `set_config` with a name from `pg_settings`. A computed name pinned the backend, and there were nine pins.

**Fix.** The budget [follows what the server has free](../shared-budget.md#sizing-from-the-server), about two thirds of it may be pinned, and a
statement waits for a pin.

**Cost.** Each job takes a pin as well as a backend.

**Test.** `TestParallelDumpWorksWithDefaultSettings` in test/access.

**Left.** A computed name still pins. With `max-backends` at 24, 18 jobs can get 53300, although 22 backends would serve their transactions.
