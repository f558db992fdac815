# A steady reader was ended as idle

Case: `error-steady-reader-in-a-transaction-is-ended-as-idle-once-its-replies-spill`. Found by a model testing new fixes of the pool. No release has had it.

**How it showed.** An export got 25P03.

**Cause.** [Its replies went to a file](../set-apart.md#clients-that-stop-reading), so the server finished the statement and began to count.

**Fix.** Only a request whose end frees its backend spills.

**Test.** The case, which is timed, and `TestSlowReaderInABlockIsNotMadeIdle`.
