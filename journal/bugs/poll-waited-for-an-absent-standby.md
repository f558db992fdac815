# A poll of an empty queue waited for an absent standby

Case: `hang-asyncpg-poll-of-an-empty-queue-waits-for-an-absent-standby`. Found by a model that read [the fix](count-of-zero-of-an-unoffered-update.md) that caused it.

**How it showed.** While the standby was away, asyncpg's first use of an update that found no row got no answer, though it could never merge.

**Cause.** Each write that the merge engine had not been offered counted as one that could merge.

**Fix.** If a standby is named, the session asks the engine about the text. Only a refusal, by the text or by its study, spares the barrier.
While the standby is known to be away, it waits for that study as an offered write would. One statement that could merge counts for its whole request, since the replies are read later.

**Cost.** A study for each form of write in a long pipeline, where a standby is named.

**Test.** `TestUnofferedCountOfZeroWaitsOnlyIfItCouldMerge`, and the case.
