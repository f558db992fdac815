# An insert during a migration to timestamptz was stored hours off

Case: loss-insert-during-a-migration-to-timestamptz-is-stored-hours-off

Found by a model testing real clients.

**How it showed.** A migration changes a column from timestamp to timestamptz. Each insert that was described while it ran was stored four hours off.

**Cause.** The check behind a description took no lock, so it passed for the whole migration. The Bind then had the inferred types, as if its client had declared them.

**Fix.** The check first takes the locks of a Parse, and a Parse that finds them held waits like a blocked row. A first Bind in its Parse's transaction has only the declared types. See [confirmed-studies](../confirmed-studies.md).

**Test.** The case, and `TestMigrationsAmidStudiesParsesAndBinds`.
