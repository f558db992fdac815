# Getting past a crowd that does not move

## The problem

A migration locks a table, and its readers take every backend. [The kept places](fixed-reserves.md) were only for other roles and databases, and most applications have one of each.

| Option | Why not, or why |
|---|---|
| Readers of a table that is known to be locked get half | With warm backends all are taken before anybody knows. And a slow report would lose half of its backends |
| Cancel a waiting read, and run it again later | It does nothing for transactions, and a cancel can meet the next statement |
| Keep the last places from a table that has the rest | Every load on one table would pay. A first use has no proof yet, so its tables are unknown |
| **Let unlike statements have kept places** | Chosen. Nothing changes until the pool is stuck. The others were weighed on paper |

## The design

The pool is *jammed* when the clients have no place left, and half of theirs have been out for a second. A request whose *sort* differs from that of each lasting lease then moves to a queue of its own.
The sort is the login, the settings, and the first statement without its values. So a row lock, a slow report and a tenant's schema are all told apart, with no knowledge of locks.

- Such a queue may have half of the flushes' places. So another role, another database and the flushes each keep one, even if its transaction then blocks.
- Below a budget of 24 there is only one of those. From 12 it may have the barrier's, which then shares the flushes' as it does in a smaller budget.
- At first a lone read could have another role's place. That [broke the promise to that role](bugs/hang-read-that-is-set-apart-takes-the-place-kept-for-other-databases.md).
- On a kept place the statement is first parsed with a short `lock_timeout`. If it would wait, it gives the place back, keeps its time of arrival, and its sort counts as the crowd's.

**What stays.** Work past the crowd has one to three backends, and loses one to each statement that waits for an index or a partition. A transaction waits if it begins like the blocked ones, or if the budget is under 12, or if the crowd fills a role's own limit.

**Cost.** Each lease hashes up to 1 KiB of its text. In a jam, a statement on a kept place takes a round trip more, and each blocked sort costs a login.

## Clients that stop reading

Their statements have often ended, and only the node's write is blocked. To disconnect them after seconds would fail a client that is only suspended.
So while others wait, the rest of the reply goes to a file, and the backend finishes. The client's next request waits until it has read all that.
In a block that would free nothing, and [make the client seem idle](bugs/error-steady-reader-in-a-transaction-is-ended-as-idle-once-its-replies-spill.md).

A write under TLS cannot be interrupted and resumed. So one that may block runs in a goroutine, which then goes on with the file. A write may block if it exceeds half of the socket's free buffer.
Copying 860 MB to `psql` took the node 1.0 to 1.5 s of CPU, against 0.8 to 1.2 before, and 1.3 to 1.7 when any write behind 8 KB counted as such (three runs each, on a busy machine).
The file goes when its client has read nothing for `client-stall-timeout`. Past 256 MiB, or without room on the disk, the client holds its backend as before, and others get past it as above.
