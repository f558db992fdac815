# A pooled connection's reading lost an unknown grain

Left by [an earlier fix](rounded-keys-were-found-by-a-list.md), and shown by a model that wrote a test for it.

**How it showed.** Readings come 1.2 s apart through a pool, under a key such as an epoch in seconds. After a pause, one that used a connection whose row had just been held started within a second of another.

**Cause.** Clients that never rest would keep for ever a distance that the node has made, so such a connection lost its distance. The rule did not ask whose distance it was.

**Fix.** It holds only for a row that comes no further apart than the node has just put two starts, and 10 ms. Clients that wait for their answers come at that pace. A device's own is slower, since a backlog shrinks.

Comparing with only the last two starts failed: behind a row that had lost its distance, two clients kept theirs for minutes. The longest gap since the last arrival counts.

**Cost.** Clients that never rest may take a few rounds more to lose their distance.

**Left.** A device that sends within about 20 ms of its key's grain.

**Test.** `TestPooledReadingsKeepAnUnknownGrain`, beside `TestClientsThatNeverRestLoseTheirDistance`.
