# A wrong password passed if its role had only its own database

Case: `tool-check-and-reload-pass-a-wrong-password-of-a-role-that-has-only-its-own-database`. Found by a model testing the fixes for credentials.

**How it showed.** `check` and `RELOAD` took it, and the role's clients were refused.

**Cause.** It was tried only in the URL's database, where `pg_hba.conf` never asked for it.

**Fix.** The other databases are tried in turn, until one asks.

**Test.** The case.
