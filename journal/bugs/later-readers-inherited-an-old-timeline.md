# Readers who came after a promotion were taken to have outlived it

Case: `wrong-lifted-default-ends-readers-who-came-after-the-promotion`. Found by a model testing [an earlier fix](lifted-fence-left-clients-read-only.md).

**How it showed.** A read-only role had had clients ever since before a failover. Its default was lifted and nobody was ended, yet readers who had logged in after the failover got 57P01.

**Cause.** A login's defaults were replaced only when they changed. So new clients got the old ones, with the old primary's timeline.

**Fix.** Read-only defaults are also replaced when the timeline changes. Earlier clients keep theirs.

**Cost.** None was seen. Clients from before and after still share backends.

**Test.** `TestLiftedDefaultEndsNoReaderWhoCameAfterThePromotion` in test/access, which failed without the fix.
