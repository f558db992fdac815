# Parked rows timed out behind other clients' blocked rows

Found by CI, as a test that failed on starved machines.

**How it showed.** While 20 keys were locked, upserts of other keys got 57014 from their own `statement_timeout` of 250 ms. On two cores beside 24 busy
loops, six runs had 1,089 of them, nearly all in the first second, while the node was finding the locked keys.

**Cause.** Only the rows in a flush were [credited with its time](slow-row-timed-out-batch-mates.md) when another row rolled it back. Rows parked behind it were not, nor was
the time of the flushes that made up for it.

**Fix.** Both count now. A flush that is still waiting has not yet shown a fault, so a parked row's timeout also waits, once, until that flush would have given up its lock.
With the credit alone, six such runs had 310 timeouts. The rest is the machine: a modelled server that is 45 times slower times rows out with no lock held.

**Cost.** A parked row's timeout can come later by two of a flush's lock waits: usually 50 ms, and at most 800.

**Test.** `TestRowParkedBehindBlockedOnesDoesNotTimeOut` in internal/merge. It fails if either part is taken out.
