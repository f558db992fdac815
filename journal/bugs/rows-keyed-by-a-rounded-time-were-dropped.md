# Rows keyed by a rounded time were dropped

Cases: `loss-rows-keyed-by-a-rounded-clock-timestamp-are-dropped`, `loss-rows-keyed-by-a-rounded-now-are-dropped-after-a-stall`, `loss-rows-keyed-by-a-rounded-now-are-dropped-behind-a-table-lock`, `loss-rows-whose-index-rounds-now-are-dropped-after-a-stall`. Found by a model testing rows that share a batch, and by others that followed it up.

**How it shows.** Readings are keyed by device and millisecond, sent 5 ms apart, and inserted with `DO NOTHING`. Those that had waited for each other met in one millisecond, and most got a count of 0.

**Cause.** A row got its time when its flush ran, and not when it was sent.

**Still open.** Such inserts merge, and a row that its batch skips runs again alone. That now holds for `clock_timestamp()` too, and an upsert whose conflict key has it passes through.
But rows that run again, or have waited for backends, start together and can meet. So can explicit transactions: `loss-transactions-keyed-by-a-rounded-time-meet-after-a-stall`.

| Attempt | Why it went |
|---|---|
| Pass such inserts through | After a stall they got their backends together, and 102 of 200 were dropped. Ordinary tables stopped merging |
| Give rows the time of their arrival | It dropped none, but [caused another loss](backdated-rows-came-behind-a-readers-lock.md), and did not help behind a lock |
| Pass them through, spaced nearly as they came | It [stalled the node](spaced-inserts-stalled-the-node.md), and on a busy machine still lost 1 to 14 rows of 200 |
| Keep rows that agree in the rest of the key out of one flush (not built) | One device would get a row for each commit, and flushes that overlap would still meet |
| Put such rows a whole grain apart, and hold the flush for the clock (not built) | Other flushes, other nodes and rows that pass through use the same milliseconds meanwhile. The node cannot choose the time of `clock_timestamp()`, nor read the grain of any expression |

**Test.** The cases are kept as open ones. `TestRowsKeyedByATimeMergeAndAreStored` covers rows that differ in the rest of the key.
