# Many login roles on one role's backends

## The problem

Vault and cloud identities give each pod a role. Rows of different roles cannot share a flush, so 50 like roles ran at 0.22 of one role's rate, [whatever the scheduler did](many-roles.md#what-failed).

## Whose backends

| Option | Verdict |
|---|---|
| Log in as any one of the roles, and `SET ROLE` to the common one | It needs no further password. But `RESET ROLE` gives each client that one's rights |
| Log in as the node's own user, and set the session's authorization | It needs a superuser, and a reset gives that away |
| **Log in as the common role, with a password that the node has by itself** | Chosen. No reset leads anywhere else |

A client is mapped only if its role could `SET ROLE` to that role, so it gains nothing. Otherwise it keeps its own role's backends: a mistake in the map then costs speed, and locks nobody out.
It is also not mapped if its role has other defaults, since one such as `default_transaction_read_only` would be lost. The map is off by default because `current_user` and the server's log change.

## Revocation

The server no longer sees the client's role, so neither `REVOKE` nor `pg_terminate_backend` by role reaches it.

| Option | Verdict |
|---|---|
| Keep one backend for each login role, whose end the node would notice | That is the backend for each role which the map is to spare, and a `REVOKE` ends none |
| Only poll | A request that is sent after the `REVOKE` has returned could still be stored |
| Test each role's membership ahead of each lease | The server caches the groups of one role at a time, so the cost grows with the roles. Judged on paper |
| **Read a hash of `pg_auth_members` ahead of each lease, and test the roles when it changes and twice a second** | Chosen. Leases that ask together share one query |

A client that is found out is ended, and the login gets no backend until it has left, as after a purge. That leaves a transaction which is already open, and a pinned client, to the poll.
It also leaves a row that joins a batch whose lease has been vetted and still waits: the check of the promises saw one stored that was sent 26 ms after its `REVOKE`. Both have since been closed by [a look ahead of each request](bugs/leak-mapped-client-writes-after-its-membership-is-revoked.md). A direct client that has run `SET ROLE` keeps that role for good.

The same check found a client that ran as its own role, since the primary was lost during its login, and any error had counted as a no. Now only the server's refusal does, and any other error refuses the login.

## The gain

`carpoolbench tenancy --small like-roles`, with 500 clients, on four busy cores for everything. In turn, 50 mapped roles made 23,800 and 22,200 requests a second, and one role with no map 25,300 and 26,500.
That is 0.94 and 0.84 of it. The server's CPU for each request was 25 µs against 30, since the wait for the hash makes batches larger.
