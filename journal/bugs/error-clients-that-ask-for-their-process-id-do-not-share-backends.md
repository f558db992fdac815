# Clients that ask for their process ID do not share backends

**Open.** Case: `error-clients-that-ask-for-their-process-id-do-not-share-backends`. Found by a model that listed the known bugs.

**How it shows.** A library asks for `pg_backend_pid()` at login, and the clients past the cap on pins get 53300.

**Cause.** The ID [must name one client alone](../process-ids.md), so the call pins for life.

Nothing was built, since neither way keeps the ID safe:

| Way | Why not |
|---|---|
| Answer a lone call with the login's ID, which no other client has | A later call in a default or a view gives a process's ID, so the client's own rows are not found. And a job runner that looks for its ID in `pg_stat_activity` takes a live worker for dead, and runs its job again |
| Pin only while pins are plenty | That is how it was, and clients deleted each other's rows |

An application that only logs the ID can name the function in `plain-functions`, as the error's hint says. That is the case's control.
