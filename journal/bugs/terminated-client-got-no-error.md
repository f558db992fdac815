# A terminated client got no error

**Found by:** an earlier test of 0.1.0 (`wrong-pg-cancel-backend-misses-the-client`).

**How it showed:** `pg_terminate_backend` stopped a busy client's insert, but the client got a bare reset, and could not tell whether its row was stored.

**Cause:** The session closed the client's socket first, since the statement might yet commit.

**Fix:** It cancels the statement. The client gets 57P01 in place of the cancel's error, or behind its result if the statement got through.
A statement that has not stopped after five seconds ends in a reset, as before.

**Test:** `TestTerminatedClientIsToldInPlaceOfItsResult`.
