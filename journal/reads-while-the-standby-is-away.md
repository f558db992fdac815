# Three ways to spare a read the wait for a standby, and why they stay

**Problem.** A commit that is not proved to be durable waits for [the barrier](durable-commits.md). While the synchronous standby is away, that wait has no end,
so three mechanisms tell a read from a write. Together they have about 180 lines. A reading of the design proposed one rule in their place: what is not proved to read, waits.
That is acceptable only if plain use does not meet it.

| Mechanism | What it does |
|---|---|
| The look (`beforeCommit`) | Reads the transaction's locks ahead of its commit |
| The cut (`cutcommit.go`) | Sends the `COMMIT` of a Query from `BEGIN` to `COMMIT` by itself, so that the look fits in |
| `lurking.go` | Tells a client whose temporary objects may carry code from one that only has temporary tables |

**Trial.** One build could leave out each of them. Without the third, every client with temporary objects or unproved code was distrusted.
Eleven clients each sent one request at the same moment, 1.5 s after an absent standby was named, on PostgreSQL 18. A request with no answer in 3 s counted as waiting.
Each variant ran once as it was, and once beside a direct client that kept committing at the level `local`. The table has what differed in both runs.

| Request | With all | No look | No cut | No `lurking` |
|---|---|---|---|---|
| A read | Answered | Answered | Answered | Answered |
| The same under `synchronous_commit = off` | Answered | **Waits** | Answered | Answered |
| `BEGIN`, a read and `COMMIT` at that level | Answered | **Waits** | Answered | Answered |
| The same in one Query | Answered | **Waits** | **Waits** | Answered |
| Two reads in one Query, by a client that has a temporary table | Answered | Answered | Answered | **Waits** |
| A read of a temporary view | Answered | **Waits** | Answered | Answered |

A read of the temporary table was always answered. An insert into it always waited, and reads by SQL from a table mostly did beside the writer. Both are so in 66b5a6c3 too.

**Wrong guess.** The cut seemed to serve only code that the node cannot read, and was about to go. But a lower `synchronous_commit` needs it too: a proof that nothing was stored
is believed only at a durable level, or if the locks agree.

**Decision.** All three stay. Without any one of them, ordinary SQL under a common setting, or beside a temporary table, hangs where a direct connection answers.
That would turn a lost standby, which stops only writes, into an outage of reads.

What they decide moved to package `durable`, which has no I/O. Its model plays requests against a server that knows which commits a failover would lose, and demands a barrier
for each. Ten faults were put into the package, one at a time, and the test found nine. The tenth is in a guard that its own play never reaches:
it takes no look after a procedure has committed.
