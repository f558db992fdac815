# A drain emptied asyncpg's pools for good

**Found by** a model testing drivers. Case: `hang-drain-empties-an-asyncpg-pool-for-good`.

**How it showed.** After a node was drained and restarted, every `pool.execute()` hung. `idle_session_timeout` and `KILL` did the same.

**Cause.** An idle client got its FATAL error unasked, and the close a second later. If asyncpg uses the connection in between, it raises an
internal error and never frees the pool's slot. PostgreSQL closes at once.

**Fix.** After an unasked goodbye to a client that has had time to read its replies, the close follows in 10 ms. With no gap, HAProxy as we configure it
can drop the goodbye along with the close, and the client's next statement would look uncertain.

**Cost.** The race that PostgreSQL has is still there, and 10 ms wider. A balancer that stalls for longer may show an idle client a reset in place of 57P01.

**Test.** `TestUnaskedGoodbyeIsFollowedByTheClose` in `test/operation`.
