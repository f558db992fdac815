# The goodbye after a wide reply came a second before the close

Case: `hang-asyncpg-pool-loses-its-slots-after-a-large-result`. Found by a model testing drivers under faults.

**How it showed.** Sessions were ended within seconds of a result of 1 MB, and an asyncpg pool lost those slots for good.

**Cause.** [The prompt close](goodbye-long-before-the-close.md) was left out for a client that might still be reading, which got its second between the goodbye and the close.

**Fix.** The goodbye waits until such a client has had time to read, but no longer than a second after its last reply, or until it sends something. The close always follows at once.

**Tried first.** A whole second from the session's end. A model testing that saw pools hand out the doomed connection (`wrong-late-goodbye-fails-a-pools-next-statement`), and behind HAProxy a reset in place of the error, since the rest of the request brought the close at once.

**Cost.** A session that is ended within a second of a wide reply learns of it later, so a pool may still hand it out, and that statement fails without running. A pinned client is told at once, since the same model saw a lock's holder hear of its loss a second late.

**Open.** `hang-asyncpg-pool-still-loses-slots-after-a-goodbye`: the close still comes late while the last reply is unacknowledged, and 100 ms late behind HAProxy.

**Test.** `TestUnaskedGoodbyeAfterAWideReplyIsFollowedByTheClose` and `TestGoodbyeToALocksHolderIsNotHeldBack` in test/operation, each seen to fail without its fix.
