# The goodbye after a wide reply came a second before the close

Case: `hang-asyncpg-pool-loses-its-slots-after-a-large-result`. Found by a model testing drivers under faults.

**How it showed.** Sessions were ended within seconds of a result of 1 MB, and an asyncpg pool lost those slots for good.

**Cause.** [The prompt close](goodbye-long-before-the-close.md) was left out for a client that might still be reading, which got its second between the goodbye and the close.

**Fix.** It gets that second ahead of the goodbye, unless it sends something. The close always follows at once.

**Cost.** Such a client learns of its end up to a second later. Its locks are released first.

**Test.** `TestUnaskedGoodbyeAfterAWideReplyIsFollowedByTheClose` in test/operation, which failed without the fix.
