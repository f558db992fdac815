# A read-only fence was undone for connected clients

Case: `loss-read-only-fence-is-undone-for-connected-clients`. Found by a model testing logins.

**How it showed.** An operator made a database read-only by `ALTER DATABASE`, terminated its sessions and promoted a standby. The node's clients
still got rows acknowledged on the old primary.

**Cause.** A client keeps the defaults of its login, so its next backend started with `default_transaction_read_only=off`.

**Fix.** No backend is opened for a client whose login has been made read-only since. It shares those that it has, and gets FATAL 57P01 when none
is left. The node need not see the termination, so a pause or a race cannot hide it.

**Cost.** If nobody terminates them, earlier clients get no further backends while the default stands. They are ended if their last one is closed.

**Test.** `TestReadOnlyDefaultFencesClientsOnceTheirBackendsHaveEnded` in test/access.

**Judged on paper.** Giving such clients read-only backends would fail writes that succeed directly. Ending clients for *any* changed default after a
termination would cost many sessions, and protect no row.
