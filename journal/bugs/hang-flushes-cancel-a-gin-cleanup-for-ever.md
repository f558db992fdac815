# Flushes cancelled a GIN index's clean-up for ever

Case: hang-flushes-cancel-a-gin-cleanup-for-ever

Found by a model testing at the limits.

**How it showed.** The pending list grew far past its limit, while one server process began its clean-up again and again.

**Cause.** The clean-up falls on whichever insert comes next, and a flush's timeout cancelled it. A replayed row has no timeout, but some flush nearly always had the clean-up's lock.

**Fix.** A table whose flushes keep timing out [passes through for a while](../leaving-the-server-no-worse.md#work-that-a-timeout-cancels). In the case the list then reached 24 MB, and 22 MB directly, with four timeouts in 42 s.

A later change took every timeout of an update by key for a [race for a hot row](../after-a-lock.md), which undid this for updates. The test caught that. Such a timeout now counts if the table has an index that defers work, and no code.

**Tests.** `TestFlushesLetAGinIndexBeCleaned`, `TestDeferredWorkIsDoneAfterFewTimeouts` and `TestStallsAndLargeBatchesMakeNoRowPassThrough`. The case needs a steady rate, so it is in `timed/`.
