# One way to send the node's own query

**Problem.** A query of the node's own on a client's backend must survive that client's `statement_timeout`, a cancel that comes late, a default that waits for a safe snapshot,
and a server that never answers. There were ten ways to send one. Each caller saw to some of that, four had a loop of their own, and the commonest way had no deadline.
A caller that had read the catalog had to void the backend's mark, and one that came ahead of a statement had to test whether the request had failed.
All of them were methods of the session, so no other package could ask anything.

**Options.** Only the last was built.

| | Result |
|---|---|
| Give other packages an interface with the ten methods | That is the session under another name, and the rules stay with the callers |
| A function for each kind of query | The kinds combine: with arguments or without, apart or within, repeated or not |
| One `Ask(Query)` on a line that stays with the backend | Chosen. The zero value has the safe behaviour, and each field names a reason to differ |

**What `Ask` does.** In a transaction of its own it lifts the timeout, sets the isolation level if that could wait, and repeats after a cancel: five times, or up to 200 within a second.
Inside a client's transaction it changes nothing. Ahead of a statement its failure becomes that statement's, and the caller gets `ErrSkipped`.

**The limit.** It is two minutes, after which the backend is closed.

- The 5 s of other chores would end pinned clients at each stall that a direct client outlives.
- A query ahead of a statement has none. It may wait for a migration's lock, as the statement would, and the client's cancel reaches it. The first version had a limit there too.
- A timer closes the socket. A deadline on the socket would undo those that callers set around several queries.
- The timer waits one more second. A node that has been paused would otherwise close a backend whose answer has long arrived.
- The check that travels behind a request has none, since it is part of that request's round trip.

**What stayed.** Messages that go among the client's and are not waited for are still queued one by one, most with the op `Hidden()`. Each of the others has something to undo or to learn.
Two texts lift `statement_timeout` themselves: one reads that setting first, and one runs on another backend.

**Cost.** Measured with `pgbench -M prepared` and four clients for each node, on PostgreSQL 18. The nodes ran at the same time on four cores of a busy machine, for six rounds.
The figures are the node's CPU time for a transaction, as mean and range.

| Build | One `SELECT` | A block of five statements |
|---|---|---|
| 66b5a6c3 | 69.6 µs (63.5 to 73.5) | 198 µs (175 to 212) |
| Just before `relay` | 73.2 µs (68.5 to 77.0) | 213 µs (195 to 228) |
| With `relay`, `output`, `check`, `durable` and `listen` | 74.9 µs (70.5 to 80.0) | 210 µs (175 to 228) |

Allocations are as in 66b5a6c3: about 9 for a prepared `SELECT`, 5 for a simple one and 11 for the block. A first comparison showed 11% more CPU, but that build had cgo on.

**Open: passing through takes about 7% more CPU than in 66b5a6c3.** Most of that came before these packages. A later run of 34 s under a profiler gave 93.8 and 100.3 µs for the `SELECT`,
at 4% fewer transactions. No single cause shows. About half is in taking a backend, spread over the pool's ledger, `suits` and `RedateAhead`; none of those adds over 1 µs.
`pipeline.Reply` adds about as much, perhaps because it copies an op to read its type. The commits were not bisected, and nothing was tried against it.
