# An insert that waited for a migration stored another client's old label

Case: `loss-insert-that-waits-for-a-migration-stores-another-clients-old-label`.

Found by a model trying suspected losses.

**How it showed.** One migration made a function the table's default, and gave its label to another value. The waiting insert ran that function by others' plan.

**Cause.** Its guard asked only about what its own proof listed, which was made before the migration.

**Fix.** Every guard fails if any relation has changed, and the plans are then dropped. See [the rule](../no-plan-outlives-a-change.md).

**Test.** The case.
