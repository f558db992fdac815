# Keys with a rounded time were found by a list

Cases: `loss-rows-under-any-form-of-rounded-key-meet-after-a-pause`, `loss-rows-whose-trigger-rounds-their-key-to-seconds-meet-after-a-pause`, `loss-units-keyed-by-a-rounded-time-meet-after-a-pause`,
`loss-rows-of-unstudied-forms-keyed-by-a-rounded-time-meet-after-a-pause`, `loss-rows-keyed-by-a-rounded-now-are-dropped-behind-a-table-lock`. Found by models testing [the first fix](rows-keyed-by-a-rounded-time-were-dropped.md).

**How it showed.** Rows that came seconds apart during a pause got one time, and `DO NOTHING` dropped all but one. All 13 forms of key in the first case did so.

| Cause | Fix |
|---|---|
| Patterns read the grain from the SQL, and what they missed counted as a millisecond. One coarse column excused its whole key | Only a column's precision is read. Otherwise a row assumes the coarsest grain that it came apart by. A key is excused only by an ID, by microseconds, or if all its times are plainly coarse |
| A table had one series for all its keys, and none for a NULL | Each key has its own. A NULL counts unless it plainly voids the key |
| Units had no place in a series | Those for the same keys share one. One that cannot merge parks all the same, and goes to its session when its turn and a backend have come |
| After a pause, rows gave up on studies that had only just begun | They wait eight times as long then |
| Behind a locked table, sessions ran rows on cold backends, whose starts fell together. Those cannot be sent again | They are given to sessions far apart, and wait in the node till then |

Two clients that send without a pause would have kept a distance of a second for ever, since each answer then comes a second after the other's. So under an unknown grain, a client whose row was held is apart from others by no more than the time since.

**Cost.** After a pause, a row under a key of unknown grain can wait as long as the pause lasted, even if the key is in fact by the millisecond or the day. Behind a locked table such rows are stored up to 250 ms late. With 40 clients on three shared cores, three such tables kept their rates within a tenth, in one run each. At 300 rows a second, two went from about 3 ms to 6 or 7.

**Four faults of the first build,** found by a model testing it:

| Case | Cause | Fix, and what it leaves |
|---|---|---|
| `hang-multi-row-inserts-under-a-utc-time-key-stall-for-seconds-with-no-fault`; it measures speed, and is not kept | A unit was in the series of each of its rows, so delays spread | It has one series. Units whose keys only overlap keep no distance |
| `hang-rows-under-a-timed-key-never-queue-for-their-tables-lock` | They never had a place in the lock's queue | They go to their sessions 250 ms apart |
| `hang-trigger-that-sets-an-id-and-a-time-puts-a-whole-table-in-one-series` | A trigger's draw counted only if it assigned nothing else | It counts for any column but a time or one that the client sends: `loss-trigger-that-draws-an-id-makes-any-column-it-sets-count-as-one`. A lone column that a trigger makes of no sent value is no timed key |
| `loss-pooled-connection-that-was-held-sends-its-next-reading-into-the-backlog` | A pool's reuse of a connection looked like a client that never rests | That rule holds only under an unknown grain, where such a reading can still be lost, as under an epoch in seconds. The unit of a plain `date_trunc` is read again: `loss-pooled-readings-under-date-trunc-second-are-dropped-after-a-pause` |

**Still open.** `loss-transactions-keyed-by-a-rounded-time-meet-after-a-stall`. A transaction's `now()` is fixed by its first statement, before the node can know what it will write. So only spacing all
transactions that have waited for a backend would do, and by seconds. That is the third attempt of the first fix, for all work: it stalled the node at a grain of a millisecond.

A later build, [spaced-transactions.patch](../spaced-transactions.patch), put each transaction whose first statement names `INSERT` in one series for its database, and had it book its start once it had a backend. On 18, on a very busy machine:

| | Without | With it |
|---|---|---|
| The case: readings dropped of 200, where 1 to 5 were directly | 99 | 29, 57 and 58 |
| 20 devices under a key in seconds, each 1.2 s apart in a pause: rows stored of 60 | 31 | 40 |
| The backlog of 100 transactions on a table with no key, after a pause of 11 s | 0.5 s | 1.9 s |

Probably a busy server still starts two in one millisecond, and a transaction cannot be sent again. And one series for all devices has the wrong grain. It was not kept.
Left to try, for coarse keys and a transaction that begins with its insert: planning that insert as for merging, to find its own series. That would cost every such insert a study, and leave the rest of the kind.

Rows on different nodes, and those that wait unread behind their own connection's last, are beyond any fix in a node.

**Tests.** The cases, `TestGrainOfATimedKey` and `TestClientsThatNeverRestLoseTheirDistance`.
