# A cheaper lease

## The problem

Over PgBouncer, short transactions and TPC-B got 0.83, a call that writes 0.53, a gateway 0.76 and River 0.3 to 0.5. In the main job 5% of transactions cut the rate to 0.55.
We expected the check to be the cause. It was the smallest of three: **plans that were dropped, the look, and above all the node's own CPU.**

## Where the time goes

A quiet machine, with 8 cores for PostgreSQL 18 and 4 for the node or four PgBouncers; 1,000 clients and 32 backends. Another load ran on its other 16 cores. Medians of three alternating runs of 3 s.
PgBouncer is 1.18 here, which cannot run the prepared loads, so those are beside 32 direct connections. *Before* is `f7737b22`, and *after* also has other work. The host was busy during the gateway's runs before.

| For each transaction | `BEGIN`, insert, `COMMIT` | TPC-B | Call | Gateway |
|---|---|---|---|---|
| Thousand a second: before, after, the other | 12.9, 13.3, 18.0 | 5.5, 5.7, 7.7 | 14.0, 15.3, 24.9 | 8.5, 9.2, 20.9 |
| Server's µs, likewise | 353, 335, 291 | 906, 899, 843 | 431, 379, 218 | 626, 507, 329 |
| Pooler's µs, likewise | 247, 241, 140 | 566, 554, 306 | 184, 178, none | 419, 385, none |
| Busy afterwards: server, node | 56%, 80% | 64%, 79% | 72%, 68% | 59%, 89% |
| The limit: PgBouncer's cost on both machines | 27, at 8 busy cores | 9.5 | 37 | 24 |
| Round trips to the server: ours, PgBouncer's | 2, 3 | 6, 7 | 1 with two replies, 1 | 3, 4 |
| Sends and receives, as traced: ours, PgBouncer's | 5 and 11, 6 and 7 | | 2 and 5, 3 and 3 | |

The limit is the rate at which the server's cores would be full at the other's cost. Nobody reaches it, since 32 backends also wait for the log.
A request's time is nearly all its wait for a backend: the gateway's median was 107 ms and its p99 130, with no tail of its own.

**The node's cores are the limit, and not the server's.** Three variants of the insert show it:

| Variant | Over PgBouncer | Node's µs |
|---|---|---|
| As above; 26 of the 32 backends serve statements, and the rest are [reserved](fixed-reserves.md) | 0.74, 0.75, 0.73 | 241, 225, 251 |
| The node has 40, so that 32 do (the host was busy) | 0.72, 0.81, 0.88 | 296, 253, 238 |
| Both have 96 | 0.72, 0.72, 0.77 | 246, 256, 237 |
| The node on two threads, which never sleep | 0.44, 0.46, 0.49 | 230, 221, 234 |

So it is not the waking of Go's threads either, which we had guessed next. In profiles on a busy machine, sends are 32 to 46% of the node, receives 7%, Go's scheduler 3 to 5%, the pool 5 to 6%, the judging of
[late writes](time-of-arrival.md) 6%, and scanning texts 3%. Nothing else has 3%. PgBouncer's whole cost is about that of our sends. The rest is some hundred small steps on memory that has waited 70 ms in the pool's queue.

## What the server pays for a statement of ours

24 direct connections took turns on two cores, with the call ahead of each variant. Figures are the median µs beyond the call's 70, in 25 rounds; they are good to about 4.

| Statement | µs | | Statement | µs |
|---|---|---|---|---|
| `DISCARD SEQUENCES`, `BEGIN`, a savepoint | 1 to 3 | | The check, of 23 calls | 23 |
| `SELECT 1` | 4 | | With a sequence, 36 calls | 34 |
| The same behind a Sync of its own | 10 | | The look | 65 |
| Seven counts in an array | 7 | | Without its types, and its casts too | 50, 30 |
| The same by one call over `unnest` | 10 | | All that a call had | 127 |

So the price is **about a microsecond for each call in the text,** whether it is reached or not, and twice that on crowded cores. Transactions, resets and Syncs are nearly free.

## Designs

| Design | Gain by itself | Verdict |
|---|---|---|
| **A guard for each shape.** It only passes or fails, has no subquery, and asks only what its statement holds. The full look remains for what a failure needs | 94 µs to about 55, on busy cores | Chosen |
| **A check with one count of scans,** not seven, and a form for one sequence | 37 to 15 µs for a nearly equal text without a sequence | Chosen |
| The two together, at full size | A call's cost beyond a direct one: 211, 207, 221 µs to 164, 135, 164 | |
| **Undo a block's first statement with its block,** and take a copy as new once plans have been dropped | River: 908 to 2,499 jobs a second, and 2,083 to 766 µs each; one run, with the guard above | Chosen |
| **The same behind local settings, behind JDBC's pipelined `BEGIN`, and for a simple Query that calls a function** | No drop of plans, by the tests' counts. Not timed | Chosen |
| **Change only the settings that differ,** for a whitelist | Three statements fewer at a change of zone or tenant. Not timed | Chosen |
| One statement for the guard and the check, ahead of the commit ([patch](guard-with-check.patch)) | Over direct: 0.60, 0.59, 0.66 against 0.61, 0.64, 0.62. The server's cost over a direct call's: 1.67, 1.73, 1.46 against 1.76, 1.62, 1.74 | Lost |
| `BEGIN`, `COMMIT` and the check behind a lone statement, under one Sync | 5 µs against 6, on direct connections | Not built into the node |
| A prepared `COMMIT` | Up to 5 µs | Taken out: code that has changed since its proof could deallocate it |

The single statement gains no rate, and gives up two things. It cannot see code that runs at the commit, and it cannot read the commit's place in the log, which a failover needs.

The six counts of scans were there to show a zeroing. Each catalog's count of blocks shows that too, since the mark leaves it above zero. A zeroing now goes unseen only if the server skips `pg_class`,
and each other catalog is skipped too or read back to exactly its old count.

## Opening a block again

A write that runs code needs its guard behind the Execute, and a savepoint would show in its rows. So such a write dropped all plans of its backend, and River's every insert was planned anew, with its look and its check.
But where the block holds nothing else, `ROLLBACK` and the same `BEGIN` undo it as well. That runs only when a guard fails, so the usual case also loses its savepoint.

| Trap | Rule |
|---|---|
| `now()` moves | Only within 100 ms of the lease's start |
| A failure undoes the modes of a `BEGIN`, so `AND CHAIN` would not do | The text is sent again, in its portal, with any deferred savepoints |
| A setting that was bound and never run, or computed | Only `SET LOCAL`, and `set_config` of constants and parameters, in a request that is seen to run it |
| A local role has been revoked meanwhile, so the block cannot be opened | We first accepted that. Tried by hand, it ended the session with 42501, where a direct one goes on. So no role is taken again, and other settings only for a write that runs code |
| A drop of plans takes the snapshot ahead of a `LOCK` | A lone `LOCK` drops none |

Four of the new plays at first passed without meeting a guard, since their first statement had dropped the plans. Counting the undone statements by hand showed that, and with it that JDBC's transactions had never shared a plan.

Six clients drew such blocks at random for 20 s beside constant DDL, on 15 and 18, and each reply was compared with a direct one. Only an error's context differed, once: on 15 it had a further line, because the statement had run twice in one transaction. `wrong-second-run-adds-a-line-to-an-errors-context` shows it on 15 to 18.

## What stands in the way

- **Short transactions, TPC-B and the gateway** need a node that costs no more than PgBouncer outside its sends. An event loop in place of goroutines could save about the 5% that the two-thread run did.
- **In the main job** a transaction still costs the primary about 500 µs: with 5% of them a row took 59, 58 and 51 µs against 34, 28 and 27, and the rate was 0.56, 0.47 and 0.55, on four cores. Before, it took 57, 52 and 56.
  In a profile the client's own insert, commit and messages were 340 µs, the check 80, and marks and look-ups 35. So even a free check would miss 330.
- **A write that runs code behind other work in its block** still drops the plans, also behind a gateway's local role. So does a block that begins with `SET LOCAL`. Only a savepoint could undo the first, and the second may be followed by `SET TRANSACTION`.
- **Compiled types** cost River and graphile-worker a round trip ahead of most leases. It cannot ride with the statement, since its failure needs another backend.
- **The guard is still a fifth of a gateway's server time.** A client that has run a prepared statement before could skip it, since its own session would keep a plan too. That is exact only if no plan has ended since,
  which a literal `'now'` in the check would show, and if the backend has looked since that client's last run. It does not hold for functions with branches. [Three such rules](steady-plans.md) have been wrong, and the node is the limit there, so it was not built.
