# A client's own notification had another process ID

Case: `wrong-notification-carries-another-process-id`. Found by a model testing notifications.

**How it showed.** A client could not filter out its own notifications by the ID from its login. One that used `pg_backend_pid()` missed some of
its own, and dropped those that other clients had sent from that backend.

**Cause.** A notification names the backend that sent it, and clients share backends.

**Fix.** A leased backend listens on its client's channels, so the session knows how many notifications are the client's own. Before it gives the
backend up, it marks that many of the last from this backend in its queue. They are delivered with the ID that the client was told last: at
login, or by a `SELECT` of `pg_backend_pid()`. Another's that has this ID gets 0. It costs no round trip. [The lease has since replaced that count](own-notification-came-after-its-count.md#when-no-mark-can-be-sent).

**After a cancel.** A cancel just behind the commit used to end the wait for the shared backend, so the notification came after the lease, with the
backend's ID: one in 5,180 under random cancels. Now it ends that wait only if the transaction cannot have notified. A stalled shared
backend therefore holds up a listener that has notified, as it already did on PostgreSQL 19. Case: `wrong-cancel-hides-a-listeners-own-notification`.

**Weighed.** Answering `pg_backend_pid()` with the login's ID. Clients also look that up in `pg_locks` and `pg_stat_activity`.

**Still open.** Other listeners see the backend's ID (`wrong-notification-does-not-name-its-sender`).
A client that was told several IDs must use the last. Nodes share nothing but the database, so the
sender's ID would have to travel in a notification of the proxy's own. A savepoint can drop one that is sent inside the transaction. One that is sent ahead of
it costs a commit under the server's global lock, and wherever it is left out, a notification would be put down to the backend's previous client.

**Test.** `TestClientKnowsItsOwnNotificationsByProcessID` in test/sessions.
