# A guarded write that returned megabytes got 40001 behind a lock

Case: error-guarded-write-that-returns-megabytes-gets-40001-behind-a-lock

**Found by** a model fixing [the same for smaller results](error-guarded-write-that-returns-a-large-value-gets-40001-behind-a-lock.md).

**Cause.** A patient flush holds its result until it has committed, and had room for 4 MB.

**Fix.** Beyond that it draws on 32 MB that a node's patient flushes share, until its client has the answer. That only moves the bound: `error-guarded-write-that-returns-40-megabytes-gets-40001-behind-a-lock` is open.
To remove it, the flush would have to stream into its session ahead of its check, and could then not be sent again. That was not built.

**Test.** The case.
