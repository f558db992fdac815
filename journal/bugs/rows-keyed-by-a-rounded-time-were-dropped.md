# Rows keyed by a rounded time were dropped

Cases: `loss-rows-keyed-by-a-rounded-clock-timestamp-are-dropped`, `loss-rows-keyed-by-a-rounded-now-are-dropped-after-a-stall`, `loss-rows-keyed-by-a-rounded-now-are-dropped-behind-a-table-lock`, `loss-rows-whose-index-rounds-now-are-dropped-after-a-stall`. Found by a model testing rows that share a batch, and by others that followed it up.

**How it shows.** Readings are keyed by device and millisecond, sent 5 ms apart, and inserted with `DO NOTHING`. Those that had waited for each other met in one millisecond, and most got a count of 0.

**Cause.** A row got its time when its flush ran, and not when it was sent.

**Considered.** Only passing such inserts through. After a stall they got their backends together, and 102 of 200 were dropped. Giving them the time of their arrival dropped none, but [caused another bug](backdated-rows-came-behind-a-readers-lock.md) and did not help behind a lock.

**Fix.** They pass through. Once it has its backend, each waits until it is three quarters as far behind the one before as it came, or 4 ms. With the whole distance a backlog would never shrink.

**Cost.** Such inserts do not merge, and a backlog of them takes up to three times as long to clear as it took to form.

**Left open.** The server can still start two in one millisecond that came under 2 ms apart, or if the machine is short of processors: with over seven runnable threads for each, six runs lost 1 to 14 rows of 200, and direct ones 0 or 1 (`loss-rows-keyed-by-a-rounded-time-meet-on-a-busy-machine`). Coarser keys are not kept apart. Nor are explicit transactions: `loss-transactions-keyed-by-a-rounded-time-meet-after-a-stall`.

**Test.** `TestRowsKeyedByARoundedTimeKeepTheirDistance` and `TestSpacedInsertsStartApartAndCatchUp`. The cases count collisions, which a busy machine causes too, so they are not kept.
