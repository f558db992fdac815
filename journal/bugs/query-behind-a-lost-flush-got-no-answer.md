# A Query behind a lost Flush got no answer

Case: `hang-rollback-behind-a-lost-close-and-flush-waits-30-seconds`. Found by a model testing drivers.

**How it showed.** Bun's pgdriver got the error of a lost backend, and its `ROLLBACK` then waited for 30 s.

**Cause.** The node skipped all input up to a Sync, which that driver does not send.

**Fix.** A Query with nothing behind it ends that wait, with the same reset.

**Cost.** None known.

**Test.** The case.
