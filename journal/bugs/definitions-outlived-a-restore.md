# Definitions outlived a restore

Cases: `loss-restored-primary-keeps-undone-column-type`, `leak-restored-primary-keeps-old-function`. Found by a model testing the operator's tools.

**How it showed.** A migration was undone from a backup, and a corrected one was run. The node went on rounding values to the undone
column type, and lost a setting that the new body of a function made.

**Cause.** A definition's version was the `xmin` of its catalog rows. A restored server hands out the same transaction IDs again, as does a
standby that is promoted before it has all of the log.

**Fix.** Both versions, a table's and a hint's, include the time at which the server started. Every new backend verifies versions
before it relies on them, so no cache needed a way to be emptied.

**Cost.** Each form is studied again after a restart or a failover.

**Test.** `TestNothingLearntOutlivesARestore` in test/access.

**Since then.** [A crash](definitions-outlived-a-crash.md) turned out to repeat IDs too.
