# `lock_timeout` ended few waits for a locked table

Case: `hang-lock-timeout-ends-few-waits-for-a-locked-table`. Found by a model testing merging.

**How it showed.** A table was locked for 5 s. Of 150 inserts with a `lock_timeout` of 1 s, 75 got 55P03, and the others waited and were stored. A lone one got its error after 2 s.

**Cause.** A row whose `lock_timeout` had passed was replayed, so that the error would be the server's. The replay waited for the whole timeout again, and a table's replays share a few backends.

**Fix.** The backend that keeps the rows' place in the server's queue waits for them all. Once it has waited for as long as a client would, the node gives that client the server's error.

**Cost.** The error comes about a tenth late.

**Test.** `TestLockTimeoutEndsAllWaitsForATable` in internal/merge, under a fake clock, seen to fail without the fix. `TestLockTimeoutAtATableIsTheServers` in test/merging compares every field.

**Tried on paper.** Answering as soon as polls have failed for that long. That would fail rows that alone get in between two locks; `TestLockTimeoutSparesRowsThatCouldGetInBetweenLocks` guards them.

**Left.** A row is still replayed if no backend waits that long for its table: when its form has not been studied, as the case now shows, when its timeout is over 15 s, or when the node has no backend to spare.
A model testing the fix showed the last two, and the same for large rows and a locked sequence (`hang-long-lock-timeout-still-begins-again`).
