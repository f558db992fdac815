# A plain read waited for an absent standby

Case: `hang-plain-read-waits-for-an-absent-standby`. Found by a model testing what passes through.

**How it showed.** With the standby away, a long read, a first read or a read beside a temporary table got no answer if anything committed meanwhile.

**Cause.** No check passes behind those, so they needed a barrier unless the whole server had been quiet.

**Fix.** If the backend's level is durable, the verdicts say that nothing was stored, and the server still has the definitions behind them, the barrier is given a second, and none if the standby is known to be away.
We did not drop the barrier outright: with a working standby it still covers code that came, lowered the level, wrote and went again within the read.

**Cost.** One more look-up for such a read, where a standby is named.

**Test.** `TestUncheckedReadDoesNotWaitForTheStandby`.
