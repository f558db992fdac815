# A killed client's statement went on to commit

Cases: `wrong-block-that-catches-cancel-commits-after-kill` and `wrong-killed-client-that-reads-nothing-commits-its-delete`. Found by models testing the operator's tools.

**How it showed.** After `KILL`, a PL/pgSQL block that catches `query_canceled` committed. So did a `DELETE .. RETURNING` whose client had stopped reading.

**Cause.** `KILL` sent a cancel request, and later closed the socket. A handler can catch the first, and a server that is blocked sending heeds neither.

**Fix.** It calls `pg_terminate_backend`, as the proxy's own role if that may, and else as the client's. That end is not taken for a purge of the role.

Models that tested this found two gaps. Under a default role the client's login could not signal itself (`wrong-killed-client-with-a-default-role-commits`), so that role is now
put aside. With no second backend only a cancel was left (`wrong-kill-only-cancels-without-a-second-backend`). Now the link is dropped first, which the server notices within a second;
that client gets 08007. `TestKillEndsAStatementThatNoSecondBackendCanSignal` failed without these.

**Cost.** One or two queries for each `KILL` of a client that has a backend.

**Test.** `TestKilledBlockCannotCatchItsEnd` in test/access.
