# Who owns what in the pool

## The problem

The pool was one type of 6,850 lines, with one lock that 40 files took. A slot had a state and twelve flags beside it. Its sums were changed by five functions, which each caller had to call in the right order.
Two bugs show the cost. [A pause waited for a backend that had been closed at rest](bugs/pause-waited-for-a-backend-closed-at-rest.md), since resting was such a flag. And a rule about passwords was tested in 14 places, so that
[backends kept for it took the places that the budget had promised](bugs/guards-took-the-kept-places.md). Decisions were already apart from I/O, but nothing could play a whole life of a backend without a server.

## The design

| Package | Owns | Tells the others |
|---|---|---|
| `pool/ledger` | Slots, queues, the budget and the pace of growth | Actions: grant, refuse, dial, convert, close |
| `gate` | Pause, outage, fence, drain and orphans | One state. The ledger only reads it |
| `login` | Clients, secrets, defaults, and who may stay | The answers of `ledger.Clients`, and which slots are spent |
| `share` | The census, other nodes and other processes | One `Limits` |
| `pool` | The lock, dials, timers and the queries that the others need | Events |

A slot changes its state in one function, which checks a table of moves. It takes the slot's part out of every sum before, and puts it back after. So no caller counts anything.
One function, `choose`, ranks the idle slots for a request.

| Option | Outcome |
|---|---|
| Each event also serves the queues | Rejected on paper. Closing a backend may show that it was terminated in a purge, and the login must hear that before its clients get another. So serving is an event of its own, one request at a time |
| The ledger asks whether an idle backend lives | That is a system call. It grants the backend as unchecked, and the pool undoes a dead one. The usual case takes one step |
| A lock for each package | Rejected on paper for `login` and `gate`, whose answers must hold until the grant. `share` and the orphans have their own |
| A slot is alive unless it is closing | Wrong, found by reading. One step may close several, and the first one's end would then evict clients for whom a later one still had to hand over. A slot now lives until its login has been told of its end |
| Resting as one of seven plain states | An unpinned lease can rest too, so that state remembers which of two it returns to |
| Events as any struct | A release of two fields was allocated, since the other events' pointers escape. Those of each lease are now one pointer |
| A generic helper that reads under the lock | It allocates once it is inlined into another package, which a test of pings caught. Frequent calls lock by hand |

## The model

Each of 60 seeds plays up to 12 logins and every class of request, with failed dials, dead backends, pins, pauses, new primaries and changing limits. The test keeps its own list of what the ledger has asked for.
After each step it checks that no backend has two holders, that no new slot or pin goes beyond its limit, and every sum against a recount. At the end all must be zero. A second run has no faults, and no request may be refused.

It found no bug. To see that it can, five faults were put in, and 100 seeds of each kind were run:

| Fault | Runs that failed |
|---|---|
| One slot too many | 187 |
| A request is lost with its dead backend | 88 |
| A resting lease is pinned without a recount | 37 |
| The newest request goes first | 8 |
| A queue without a backend evicts only by the slower rule | 0. By the code, that rule serves it too |

## The cost

On four cores of a busy machine, six runs each in turn:

| | Before | After |
|---|---|---|
| Acquire and release, µs | 1.06 to 1.29 | 1.19 to 1.44 |
| A hand-over among 1,000 goroutines, µs | 5.0 to 7.3 | 5.2 to 6.8 |
| Allocations for each | 1 | 1 |
| [The mixed load](busy-backends.md#which-of-these-rules-pay), thousand a second in its first 7 s | 5.6 to 9.8, mean 7.6 | 5.9 to 10.4, mean 8.0 |
| The same, from 7 to 13 s | 10.1 to 14.2, mean 11.9 | 9.7 to 12.0, mean 11.2 |

So a lease costs about 0.1 µs more, and the load cannot tell the two apart on this machine. Four earlier pairs, with the helper that allocated, had means of 9.5 and 8.4 from 7 to 13 s.

The package `pool` has 3,250 lines, and the ledger 3,470. All five together have grown from about 7,500 to 9,000, mostly by events, accessors and their comments.
