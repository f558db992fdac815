# The second row of a batch behind a migration was stored hours off

Case: loss-second-row-of-a-batch-behind-a-migration-is-stored-hours-off

Found by a model testing the fixes for migrations.

**How it showed.** A migration to timestamptz comes between a flushed Parse and three Binds under one Sync. The later rows were stored four hours off.

**Cause.** The first fix read only the first Bind by the new types, though directly the lock of the Parse covers the whole transaction.

**Fix.** The types are inferred again once in a request, and serve each of its Binds.

**Test.** The case, and `TestMigrationsAmidStudiesParsesAndBinds`.
