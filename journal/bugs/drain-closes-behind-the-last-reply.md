# A drain lost replies to stored rows

**Found by:** a model testing the operator's tools, and one testing clients and broken links. The cases were `wrong-drain-discards-unread-replies`,
`wrong-drain-fails-stored-insert`, `wrong-drain-looks-like-crash-to-psycopg2`, `wrong-drain-resets-client-that-reads-wide-reply` and
`wrong-haproxy-cuts-reply-of-draining-node`. A model testing drivers then found that over TLS, Laravel stored a row twice in 19 drains of 20 for the same cause.

**How it showed:** 32 of 40 asyncpg clients got an error for a stored row. psycopg2 saw only a close, which means "uncertain". A client that was
behind in reading got 78 of 100 replies. Behind HAProxy, a committed `UPDATE` returned 158 of its 2,000 rows.

**Cause:** the node sent FATAL 57P01 right behind the last reply, and closed a second later whatever had been delivered.

- A pool's reset of the connection then failed, and was raised in place of the insert's success.
- libpq reads on after an error until ReadyForQuery, and reports only the close.
- The kernel answers input for a closed socket with a reset, which discards what is still queued. HAProxy does the same at a FIN, as we configure it.

**Fix:** a draining node runs nothing more, but stays until the client has had time to read: a second, and one more for each 128 KiB of recent
replies, up to a minute and within `drain-timeout`. Meanwhile it answers a pool's clean-up, and gives any other request 57P01 and ReadyForQuery. A pinned
client keeps its locks until it is told. And every orderly end of a session, not only a drain's, keeps the socket until the kernel has no unacknowledged byte.

The kernel's count alone would not do: behind a balancer it says only that the balancer has the bytes. A client behind one that reads slower than
128 KiB a second, or for longer than `drain-timeout`, can still be cut off.

A model testing this change found two faults in it. One idle client whose machine had gone held the drain to its timeout, for an acknowledgement of the goodbye
itself; only replies are waited for now (`TestDrainDoesNotWaitForAnIdleClientThatIsGone`). And a pinned client's `pg_advisory_unlock_all()` was answered while its
lock stayed; it now runs.

**Cost:** a drain takes up to a second longer, and longer still if an idle client has lately had wide replies.

**Tests:** `TestDrainAnswersTheNextRequestInsteadOfClosing` and `TestEndOfASessionDiscardsNoReply`.
