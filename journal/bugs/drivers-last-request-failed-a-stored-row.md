# A driver's own last request failed a call whose row was stored

**Found by** a model testing drivers. Cases: `wrong-drain-fails-psycopg-pipeline-that-has-committed`, `wrong-asyncpg-is-told-that-a-stored-row-has-not-run`.

**How it showed.** In a drain, psycopg's `with conn.pipeline()` raised 57P01 after its commit. After a backend was lost in its scrub, asyncpg's
`pool.execute` raised "This statement has not run" for a stored row.

**Cause.** Both drivers send one more request within the same call: a bare Sync, and a reset. A session that was about to end refused it. Only a drain
answered resets, and nothing answered the Sync.

**Fix.** Both kinds of ending answer both requests, and keep their error for the next one that would run something. It costs nothing.

A model testing that fix found a third such request (`wrong-drain-fails-psycopg-insert-that-evicts-a-statement`): psycopg drops its oldest prepared statement
within an `execute`. It does so by a Query, by the extended protocol or by Close, depending on its version and libpq's. All three are answered now.
Another saw that such an answer called a lost transaction idle. It stays failed until its `ROLLBACK` (`TestLostTransactionStaysFailedUntilItsRollback`).

**Tests.** `TestDrainAnswersTheNextRequestInsteadOfClosing` in `test/operation`, and `TestSessionDoesNotOutliveASettingThatNoHintKnew` in `test/sessions`. Each gained these requests.
