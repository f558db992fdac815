# Sharing backends between uses, roles and nodes

This continues [backend-budget](backend-budget.md).

## The problem

| Seen in 0.1.0 | Root |
|---|---|
| Transactions had 16 of 24 backends, while the reserves stood idle | Reserves were fixed |
| 30 clients on a locked table failed a SELECT in another database | Shares were by use, not by login |
| The tenth pin was refused on a server with hundreds of free connections | The budget was a constant |
| A client that had only inserted was thrown out once its token expired | A backend's use was fixed at its login |
| On a full server, each login cost the node a backend, until it had none | A backend was closed before its successor was sure |
| With a standby away, a budget of 24 held 97 connections | A closed backend counted for 1.5 s |

## Lending

A lease cannot be taken back, and all may block at the same moment. So something must stay unlent, and the question is how little.
Three things do: one place for look-ups, as many for flushes as were wanted in the last half second, and a spare place
that only a queue without any lease may take. That last rule also replaced the lanes for locked tables: a queue is now keyed by
login, use and table. Whoever has the fewest leases is served first.

A node that has not flushed for a minute keeps no place for flushes, which gives sessions 22 of 24 and not 21. The price: if all 22
are then stuck, the first flush takes the spare place for good, and a row that must run alone waits for a session to end.

`carpoolbench run --proxies 1 --no-ceiling --duration 5s` with 24 backends and PostgreSQL 18, before the sessions and the flush were
rewritten. The builds took turns, on 22 cores at a load of 90 to 220, so only large differences mean anything. Statements a second:

| Load | 0.1.0 | Lending |
|---|---|---|
| `--clients 200 --transactions 1 --round-trip 3ms` | 582, 497, 804 | 650, 548, 866 |
| `--clients 500 --transactions 0.5 --round-trip 3ms` | 1,010, 2,175 | 1,631, 2,258 |
| `--clients 1000 --roles 100 --rights writer` | 1,955, 2,367 | 4,181, 4,946 |

The first gained a tenth, where 22 backends for 16 should give a third. We did not find out whether the busy machine explains the rest.
An acquire and release still takes about 440 ns.

## One kind of login

Flush backends had their own startup parameters. Now all log in alike, and a backend changes its use by `DISCARD ALL` and a few
`SET`s. That gives a lent place back without a login, and serves a role that can no longer log in.

The first version kept the same `Conn` and cleared its state. Sessions remember by that pointer which backend has their prepared
statement, and the names began again from 1, so a client ran another's statement. The session tests' bystanders caught it at once.
A backend that changes its use is now a new `Conn`.

## Sizing from the server

| Option | Why not, or why |
|---|---|
| Open backends until the server refuses | Leaves nothing for direct logins |
| Grow by one, and count again on it | Safe, but the first node takes all, and a later one cannot make it give way |
| Advisory locks as claims | Reading `pg_locks` stops the server's lock manager |
| **Each node shows its claim in one backend's `application_name`** | Chosen. Every role can read it, and it goes with the node |

These were judged on paper. A node shows a higher claim first, and uses it only if it still fits when it counts again. It makes way for
other nodes, but not for direct clients, who would take every place that it gave up. The same count tells which closed backends
still have a process, and which open ones have none behind a half-open link.

100 nodes on a server of 400 connections took 3 each, and served 2,000 statements a second, a tenth of them transactions, with no refusal.

## A full server

Under a hard bound a backend must be closed before another is opened. If the server then refuses, somebody else took the place,
and the node evicts no more until a plain dial succeeds. A trial login never costs a login its last backend there.
Admitting clients without a trial was rejected: `NOLOGIN` would not reach a node for as long as the server was full.

## Stalls

0.1.0 closed all backends once the server had answered nothing for 30 s. That made stored rows uncertain, where direct clients just
waited. It is gone, and so is `TCP_USER_TIMEOUT` on the node's side, which also fires when a stalled server stops reading. The sweep
asks the kernel whether packets go unacknowledged.

The server's `tcp_user_timeout` has the same fault the other way round, and cut off `pg_dump` into a slow pipe. Without it, a node
that loses power keeps its locks for the 15 minutes that the server retransmits. So it stays, and the node reads a stalled link ahead
a little, twice in each timeout. It first shrinks the socket's buffer, or each step would take megabytes.

## A node that never came back

A lost backend keeps its place until a census misses its process, and a census needs the node's own backend. Once the budget had shrunk to the number of lost
ones, that backend could not be opened, and every login got 53300 for good. The independent check found it after a long partition. The own backend
may now be opened while clients' backends alone fill the budget. The first fix allowed that whenever no place was free, and a test of the bound saw 9 backends for 8.
