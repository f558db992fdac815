# `pg_advisory_unlock_all()` needed no right

Case: `wrong-unlock-all-succeeds-after-its-right-is-revoked`. Found by a model testing prepared statements, and again by one that checked [an adapted case](../changed-tests.md).

**How it shows.** The right to the function is revoked from a connected client's role, and its call still succeeds. It has no lock to release.

**Cause.** The proxy answers the call itself, since every login is checked for that right. Nothing checked it again.

**Tried, not kept.** Passing the call through passes the case. But asyncpg's pool sends it at each release of a connection, so each merged insert would also take a backend.

**Fix.** For a call that comes alone, the right is looked up on a shared backend. If it is gone, the call passes through and gets the server's error. If nobody can be asked, it succeeds, as there is no lock to release.
A call within a pool's reset is still answered unasked: the pool would raise that error in place of the outcome of a row that is stored.

**Test.** `TestUnlockAllNeedsItsRightButInAReset`.
