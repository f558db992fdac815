# A benchmark that is hard to overfit

**Problem.** The speed-ups of 0.1.0 held mostly on the benchmark that they were tuned to. Its 4,000 clients were all alike: one
driver, one RETURNING list, an even pace, and duplicates only of a client's own last key, which a node can remember. Other audited
workloads of the same job gave 3.3 to 6.8 times the unbatched ceiling where that one gave 8.3 to 9.6. [benchmark.md](benchmark.md)
has the audit that this design keeps.

All figures below come from runs of a few seconds on a shared machine. They show that a load does what it is meant to, and no more.

## One generator, not two

Drawn workloads could have had a generator and an audit of their own, with checksums in place of bytes. Instead each table of a workload
has its own form, a statement is a template over its columns, and a seed merely draws forms. So the reference row, the drawn workloads, the
awkward loads and the fault tests share one load and one audit, and the tests that tamper with a correct run cover them all. The price is that every
table has the four reference columns, which carry the key and the token.

The fault tests keep the old load, as `--uniform`, so that their workload did not change under them.

## Races

A row is a function of its token, so two clients could share a key only through the time slot in which they were due. At 0.17% of 70,000
rows/s a slot that holds two attempts is 17 ms long, and such a pair seldom overlaps. Now a racing row is offered to the next node, and the
first client there that is about to send takes its key. That choice is the one part of a row that is recorded, in 8 bytes.

Another client's key is that of a row 1 to 128 attempts back in its stream. Clients drift, so the borrower sometimes comes first, and then the owner rightly
gets the error. The audit therefore no longer assumes whose key it is: one pass finds the keys that several attempts use, and another judges each key's uses together.

## Ceilings of the same size

Direct connections store 20,000 rows a second, so on a fresh table their index never leaves the cache. Running them on the table that the
nodes left would flatter the nodes instead. They get a table that a bulk load has filled to half of the nodes' rows.

For the same reason a workflow's life is counted in rows, not seconds. With a life of so many events each, the busiest workflow would end
within one round of the clients, and the hot key would be gone.

The bulk ceiling first counted the rows committed in a fixed window. On the disk profile, trials of 250 ms gave 66,000 rows/s with 32 writers and 14,000 with
64, as a batch outlasted the window. Each writer is now timed from one of its own commits to another.

## Times

0.1.0 was expected to fail the test that a row's time lies between its send and its reply. It passes: the shared `now()` of a flush
is later than every send. What it breaks is that 292,038 rows had 265,960 repeats of a neighbour's time. Direct connections also tie, by chance,
so the audit counts only neighbours from one transaction, of which they have none.

## Loads that did not bite

Each awkward load was run against 0.1.0, to see that it shows the fault that it is for. Three did not.

| Load | First | Cause | Then |
|---|---|---|---|
| A literal in SET | 37,000 rows/s, 5.9 times unmerged | The literal was also in VALUES, so it read as `EXCLUDED` | 908 |
| `SET at = $5` | 67,000, 6.2 times | The same | 4,618 |
| Stale statistics | 50,900 | The prefilled workflows had 1.6 rows each, and probably the right index still won | 14,200 in a longer run, with `n_distinct = -1` |

A stall that began in the warm-up hid from a closed loop's latency, since no attempt fell due: 1,000 clients at 364 rows/s showed a p99 of 145 ms.
Attempts that are under way as the window begins now count.

## Wider seeds

A trial that gained 8 to 37% on the seeds gained 4% on loads that it had not seen. Those had what no seed drew: declared parameter types,
times as text without an offset, defaults that read the zone, a pool's pings and resets, startup parameters, and comments that differ for each statement.
The seeds now draw all of those. The audit checks each drawn default in SQL, under the zone of the row's own client, which it finds by the token.
Seeds 0 to 69 passed that audit on direct connections. Every seed names another workload than before; `--binary` runs an older proxy under the new ones.

Not drawn: types of extensions, sequences with a cache, and psycopg's one prepared statement for each combination of types.
