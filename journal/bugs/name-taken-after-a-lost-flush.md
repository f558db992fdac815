# A statement's name stayed taken after its backend was lost

**Found by:** a model testing lost backends, as 42P05 after a loss between Parse and Sync.

**How it showed:** A driver sent Parse, Describe and Flush, got 08001, and then got 42P05 when it prepared the name again.

**Cause:** The Parse had completed. The session ended in that case only if the client had already sent its Sync.

**Fix:** It ends whenever a request that has prepared a name must fail for a lost backend.

**Test:** `TestBackendLostBeforeAFlushedDescribeLeavesNoNameTaken`.
