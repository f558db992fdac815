# A read that was set apart took another database's place

Case: `hang-read-that-is-set-apart-takes-the-place-kept-for-other-databases`. Found by a model testing new fixes of the pool. No release has had it.

**How it showed.** That database got 53300.

**Cause.** A lone read could have the place that is kept for other logins, if its Parse did not wait. But a Parse locks no index or partition, and says nothing of the time.

**Fix.** No statement that is [set apart](../set-apart.md) gets such a place. From a budget of 12 it may have the barrier's.

**Test.** The case, which is timed, and `TestModelCrowdShutsOutNoOtherWork`.
