# Rows keyed by a rounded time were dropped

Cases: `loss-rows-keyed-by-a-rounded-clock-timestamp-are-dropped`, `loss-rows-keyed-by-a-rounded-now-are-dropped-after-a-stall`. Found by a model testing rows that share a batch, and by one that followed up suspected losses.

**How it shows.** Readings are keyed by device and millisecond, sent 5 ms apart, and inserted with `DO NOTHING`. Those that had waited for each other met in one millisecond, and most got a count of 0.

**Cause.** A row got its time when its flush ran, and not when it was sent.

**Considered.** Passing all such inserts through, or replaying them. Rows that wait for backends during a stall then still start together.

**Fix.** If such a key is made of `now()`, rows that are equal in the rest of it get the flush's start less the time that each has waited in the node. The server's clock still gives it. If it is made of the running clock, the insert passes through.

**Cost.** Those rows lose `COPY` and arrays, and the second kind does not merge.

**Left open.** Inserts that pass through, or have been blocked by a lock, start together if they have waited for backends: `loss-passed-rows-keyed-by-a-rounded-time-meet-after-a-stall`.

**Test.** `TestRoundedTimeInAKeyIsThatOfTheRowsArrival`. The cases count rows that are paced by sleeps, so they are not kept.
