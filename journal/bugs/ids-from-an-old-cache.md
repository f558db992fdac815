# IDs came from a backend's old cache

Cases: `wrong-ids-go-backwards-with-sequence-cache`, `wrong-next-id-ignores-own-setval`. Found by a model testing release 0.1.0.

**How it showed.** With `CACHE 20` on an `integer` sequence, one connection's IDs fell about 2,000 times in 4,800 rows, and a client's next ID ignored its own `setval`.

**Cause.** Each flush backend kept its own cache. Only that of a large `bigint` sequence was dropped before a flush, so as not to waste a small one's values.

**Fix.** The cache of every sequence is dropped, as it already is between transactions that pass through. `explain` says so.

**Cost.** Each flush can waste `CACHE` less one values. Under a light load a flush is one row, so an `integer` sequence with `CACHE 20` can end after
107 million rows. `check` names such sequences, and `CACHE 1` wastes nothing.

**Test.** `TestIDsFollowEachOtherWithACache` in test/merging.

**Tried.** We looked, on paper, for a way to waste less. Keeping a cache while the sequence's last value is unchanged misses a `setval` to that very value.
Keeping it while its clients have used no other backend saves nothing once two backends alternate. Passing through wastes a cache for each row. Keeping the
values on the node would draw IDs ahead of the table's lock.
