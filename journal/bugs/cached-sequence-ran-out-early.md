# A cached sequence ran out early (narrowed)

Cases: `wrong-cached-sequence-runs-out-early`, and `wrong-cached-sequence-runs-out-early-in-transactions`, which is open. Found by a model that read the manual's limits.

**How it shows.** With `CACHE 50`, one client's IDs were 1, 51, 101. A `smallint` ended after 656 rows, and then every insert failed.

**Cause.** Each flush [dropped its backend's cache](ids-from-an-old-cache.md), so that IDs would not fall.

**Fix.** A flush reads the sequence's last value behind its rows. If that is within a cache of one of their IDs, it is the end of this backend's cache. The next flush there
keeps the cache if the sequence still stands at that value. It drops it for a client's first row, as a new connection has none, and after a client has passed through something that may call `setval`.
A table whose cached sequence is narrower than `bigint` has one flight at a time, which starts when the last has released its backend, and so mostly gets that one.

One writer then used 1.00 IDs a row, and four used 1.02 to 1.05.

**Cost.** One or two more round trips for each flush of such a table. A narrow one has one flush at a time on each node, and shares no commit with other tables.

**Two faults of that fix,** found by a model testing it:

| Case | Cause | Fix |
|---|---|---|
| `wrong-id-falls-behind-a-setval-to-the-end-of-a-cache` | Such a `setval` leaves the last value as it was | It zeroes `log_cnt`, which the flush now reads too. Where that was zero already, or the role lacks `SELECT` on the sequence, only calls through the same node are seen |
| `wrong-cached-sequence-runs-out-although-nobody-else-draws` | A draw from any sequence dropped all caches | Only a draw from that sequence does. At first some sequences shared a record: `wrong-cached-sequence-runs-out-for-draws-from-an-unrelated-one` |

With `CYCLE`, or no right on the sequence, each flush still loses a cache. Letting such a cache serve a client that had had it to itself mended that, but IDs then fell between clients, which the manual rules out:
`wrong-ids-of-a-cached-sequence-fall-between-two-nodes`, found by a model testing the change. It was undone.

**Left open.** The cache is still lost when backends alternate: with several nodes, or other busy tables. Keeping it would make a client's IDs fall, which they never do directly.
A transaction that passes through loses it too, since only `DISCARD SEQUENCES` hides its `currval()` from the backend's next client.

**Tried for transactions.** Leaving that out while a backend's next client is the same. The open case was then right. But with one other client reading between the transactions, the 200th ID was still 9,901.
So it would mend only an idle node, and was not kept. A pin for each such client was then tried, by an advisory lock. Of 60 clients on 24 backends, 14 got IDs without gaps and 46 got 53300.
A cache is one backend's private memory, like [the last value](../sequence-values.md), so nothing else is left.

**Considered.** Giving the rest back by `setval`. No lock that a writer may take keeps others from drawing meanwhile, so it could repeat IDs.

**Test.** `TestCachedSequenceLosesNoValues`, and `TestIDsFollowEachOtherWithACache` as before.
