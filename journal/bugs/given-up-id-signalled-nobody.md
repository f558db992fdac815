# The ID of a backend that had been given up signalled nobody after an upgrade, or as a smallint

**Found by:** a model testing drivers and sessions (`wrong-backend-pid-that-was-given-up-signals-nobody-after-an-upgrade`, `wrong-psycopg-cannot-signal-by-a-small-backend-pid-once-its-backend-is-given-up`).

**How it showed:** `pg_terminate_backend` gave false, and the client lived on.

**Cause:** Only the caller's own process was searched for the client that had learnt the ID. And a binary parameter was read only if it had four bytes, while psycopg sends small numbers in two.

**Fix:** One look-up serves both kinds of ID, in all of the node's processes. Two bytes are read too.

**Test:** The cases, and `TestBinaryProcessIDOfEitherWidth`.
