# A short drain-timeout failed stored inserts

**Found by** a model testing the operator's tools. Case: `wrong-short-drain-timeout-fails-stored-inserts`.

**How it showed.** With a `drain-timeout` of 3 s or less, 39 of 40 asyncpg clients got an error for a stored row.

**Cause.** The drain kept its last 3 s for goodbyes, so clients had [no time to read](drain-closes-behind-the-last-reply.md).

**Fix.** It keeps at most half of its time. It costs nothing.

**Test.** `TestShortDrainStillAnswersAReset` in `test/operation`.
