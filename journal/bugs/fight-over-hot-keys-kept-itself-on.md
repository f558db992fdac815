# A fight over hot keys kept itself on

**How it showed.** Drawn workload 7 has a counter with Zipf keys, and sends 2% of its statements in transactions. On 5 cores it got 7,000 to 10,000 rows/s, where seven other seeds got 39,000 to 70,000.
Its p99 was near 3 s, 57 to 76 backends waited for a `transactionid`, and up to 56% of the flushes rolled back. The form `increment` got 26,000 or 47,000 rows/s, by chance.

**The causes.** Three rules fed each other.

1. Keys counted as hot only once a batch that held one three times had committed, and were divided only from 128 rows. Failures cut batches far below that.
2. Lock timeouts counted as failures, and waits as slow rows. Both made batches smaller, although a flush waits for a hot key as long whatever its size.
3. A retry waited 2 ms. Some flush nearly always has a hot key, so each retried row went to its session, and queued for that key with a commit of its own. More flushes timed out behind those.

**The fix.** A queue watches keys as it hands rows out, across batches, and divides by the rows that it has in all. Waits no longer cut its batches. The retries of a table with hot keys wait in full, once for each flight.

| On 8 cores, one run each | Rows/s | p99, ms |
|---|---|---|
| With the first fix | 25,700 | 2,527 |
| With all, and [folding](../folding-repeats.md) | 44,600 | 766 |

A simulation then showed a fourth cause: one flush at a time made the table look quiet, so it went back to the shared queue and fought again. A table with hot keys now stays apart.

That workload was still at 2.9 times direct, against an aim of 4.5. With the later rule for [batch sizes](../price-of-a-flush.md) it got 50,000 rows/s on 4 cores, with a p99 of 76 ms and 30% of the server spent on what passes through.
Workload 15, which is like it, still takes some five seconds after a cold start to stop timing out.

**What failed.** With a wait of at least 200 ms for every such flush, fewer rolled back (1.5% for 5.9%), but the rate on 5 cores fell from 26,400 to 18,900. A waiting flush holds its other keys.
