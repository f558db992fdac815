# Rows keyed by a rounded time were dropped

Cases: `loss-rows-keyed-by-a-rounded-clock-timestamp-are-dropped`, `loss-rows-keyed-by-a-rounded-now-are-dropped-after-a-stall`, `loss-rows-keyed-by-a-rounded-now-are-dropped-behind-a-table-lock`, `loss-rows-whose-index-rounds-now-are-dropped-after-a-stall`. Found by a model testing rows that share a batch, and by others that followed it up.

**How it shows.** Readings are keyed by device and millisecond, sent 5 ms apart, and inserted with `DO NOTHING`. Those that had waited for each other met in one millisecond, and most got a count of 0.

**Cause.** A row got its time when its flush ran, and not when it was sent.

In each case a direct connection dropped at most 2 rows, and a node 25 to 94. A direct row has its time before it waits for the lock or the standby.

**Fix.** `merge/spacing.go`. Rows that agree in the rest of such a key form a series. One that came at least a grain after the last parks only once that has been sent for a grain and a margin.
It holds no backend meanwhile, and does not wait for the other's commit. The margin is half of what the row had to spare, so a backlog shrinks. Rows that came within a grain are not held.
A held row that is a duplicate all the same is sent again, up to four times, if another of its series was stored or running meanwhile. One with a repeat within its grain is not, since the key may be there to drop such repeats.
A row that goes to its session books a start once it has its backend.

The first build decided on sending again when the client collected its answer. A docked client does that on the dock's goroutines, which must not wait, and 100 clients on 100 devices hung the node. It is now decided before the row is given back.

**Cost.** 200 rows of one device took 0.8 s after a pause, in place of 0.2 s; under a key in seconds each takes a second. With 100 pgbench clients and a key in milliseconds, on four shared cores, one run each:

| Devices | Inserts a second before | After |
|---|---|---|
| 1 | 3,600 | 3,400 |
| 100 | 11,500 | 11,100 |
| Each its own | 15,600 | 16,100 |

**Left.** More forms of key, units and transactions: see [the next fix](rounded-keys-were-found-by-a-list.md).

| Attempt | Why it went |
|---|---|
| Pass such inserts through | After a stall they got their backends together, and 102 of 200 were dropped. Ordinary tables stopped merging |
| Give rows the time of their arrival | It dropped none, but [caused another loss](backdated-rows-came-behind-a-readers-lock.md), and did not help behind a lock |
| Pass them through, spaced nearly as they came | It [stalled the node](spaced-inserts-stalled-the-node.md), and on a busy machine still lost 1 to 14 rows of 200 |
| Keep rows that agree in the rest of the key out of one flush (not built) | One device would get a row for each commit, and flushes that overlap would still meet |
| Put such rows a whole grain apart, and hold the flush for the clock (not built) | Other flushes, other nodes and rows that pass through use the same milliseconds meanwhile. The node cannot choose the time of `clock_timestamp()`, nor read the grain of any expression |

**Test.** `TestRowsThatCameApartGetNoEqualKeys`, `TestGrainOfATimedKey` and those in `merge/spacing_test.go`. Three of the cases count collisions, and so could fail by chance; they are not kept.
