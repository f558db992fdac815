# A setting changed its source on a lent backend

Case: wrong-setting-that-is-not-made-changes-its-source-on-a-lent-backend

**Found by** a model comparing tenants with direct connections.

**How it showed.** `pg_settings` gave `session` for a startup parameter that a statement had only named.

**Cause.** A lent backend gives `session` either way, so the source was guessed from the statements.

**Fix.** A statement that names a lent setting runs on its client's own kind of backend. The guessing is deleted.

**Test.** [The case](../../test/known/fixed/wrong-setting-that-is-not-made-changes-its-source-on-a-lent-backend.py), and `test/sessions/lent_test.go`.
