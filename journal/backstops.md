# What stands behind the proof

**Problem.** Each round of testing found another statement that the proof misread. Each time, a write counted as a read, so a crash lost acknowledged rows under
`synchronous_commit = off`, and the next client got the writer's `lastval()`. More gaps must be expected.

| Option | Why not, or why |
|---|---|
| A name that stands for nothing makes an owner | The scanner takes each word in every role, so most stand for nothing |
| Ask the backend whether its transaction wrote | Only ahead of the commit, where a simple Query has no place. Afterwards only PostgreSQL 18 has a count |
| Send a client's `off` as `on` | `SHOW` would not give what the client set, and a function's own `SET` cannot be rewritten |
| A barrier behind every commit | Every read would wait for an absent standby |
| `RESET ALL` behind every lease | The settings that the next client shares would have to be made again each time |
| **Believe "stores nothing" only at a durable level** | Chosen. There a mistaken proof changes nothing, since the commit has waited anyway |
| **`DISCARD SEQUENCES` behind every lease that ran anything** | Chosen. It rides ahead of the next lease, with no round trip |
| **The check reads `synchronous_commit`** | Chosen. A level that is low without the proof's knowledge refutes it, so the backend is swept. Otherwise one gap, or one entry of `plain-functions`, cost all later clients of the backend their rows |

**Cost.** A read at a low level needs a look at the server, and on a busy one a shared commit. In a Query of several statements it [waits for an absent standby](bugs/backstop-made-reads-wait.md) if anything has committed meanwhile.

**What a gap can still do.** Its client can get an older `lastval()`, and another setting can reach the next client. Code in a gap that lowers the level for its own transaction, and writes, is as durable as it would be directly.
