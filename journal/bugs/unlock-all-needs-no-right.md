# `pg_advisory_unlock_all()` needs no right (open)

Case: `wrong-unlock-all-succeeds-after-its-right-is-revoked`. Found by a model testing prepared statements, and again by one that checked [an adapted case](../changed-tests.md).

**How it shows.** The right to the function is revoked from a connected client's role, and its call still succeeds. It has no lock to release.

**Cause.** The proxy answers the call itself, since every login is checked for that right. Nothing checks it again.

**Tried, not kept.** Passing the call through passes the case. But asyncpg's pool sends it at each release of a connection, so each merged insert would also take a backend.
