# A late close cost asyncpg a slot

Case: `hang-asyncpg-pool-loses-its-slot-after-a-long-reply`. Found by a model testing drivers.

**How it showed.** A transaction read 1 MB, idled and was ended by the server. The pool lost that slot for good.

**Cause.** A long reply earns its client time to read, so the close came a second after the goodbye, and asyncpg used the connection in between.

**Fix.** An idle transaction gets its close at once. **Cost.** A slow client may drop its last reply, which belongs to a transaction that is rolled back.

**Test.** `TestGoodbyeToAnIdleTransactionIsPromptBehindAWideReply` in test/operation, which failed without the fix.
