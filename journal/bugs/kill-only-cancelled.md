# A killed client's statement went on to commit

Cases: `wrong-block-that-catches-cancel-commits-after-kill` and `wrong-killed-client-that-reads-nothing-commits-its-delete`. Found by models testing the operator's tools.

**How it showed.** After `KILL`, a PL/pgSQL block that catches `query_canceled` committed. So did a `DELETE .. RETURNING` whose client had stopped reading.

**Cause.** `KILL` sent a cancel request, and later closed the socket. A handler can catch the first, and a server that is blocked sending heeds neither.

**Fix.** It calls `pg_terminate_backend`, as the proxy's own role if that may, and else as the client's. That end is not taken for a purge of the role.

**Open.** `wrong-kill-only-cancels-without-a-second-backend`: if the proxy's role lacks the right and the client's gets no second backend, only a cancel is
possible. Granting the proxy's role the client's avoids that.

**Cost.** One or two queries for each `KILL` of a client that has a backend.

**Test.** `TestKilledBlockCannotCatchItsEnd` in test/access.
