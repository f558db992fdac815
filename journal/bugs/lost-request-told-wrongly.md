# A client was told something other than what its lost request had done

**Found by** models testing clients and broken links, prepared statements, and the cluster under faults. Cases:
`loss-psycopg-pipeline-succeeds-after-backend-died`, `wrong-08007-in-transaction-that-never-commits`,
`wrong-insert-after-rollback-stored-but-reported-failed`, `wrong-failed-transaction-status-after-uncertain-commit`,
`wrong-psycopg-never-reconnects-after-uncertain-insert`, `wrong-rollback-prepared-succeeds-without-running`,
`wrong-link-lost-in-wide-reply-resets-client`, `loss-broken-link-makes-laravel-store-row-twice`.

| How it showed | Cause | Fix |
|---|---|---|
| A psycopg pipeline returned IDs of rows that were rolled back | The error came while nothing was asked, so psycopg dropped it, and ReadyForQuery answered the Sync | A client that is owed no reply gets FATAL and a close, as it would directly |
| 08007 for `BEGIN; INSERT`, and 08006 for a stored `ROLLBACK; INSERT` | The outcome was guessed from the status before the request | The transaction is followed through what was sent, and `link.fate` decides |
| Status E after an autocommit insert, which misled postgres.js and psycopg | It was meant to make pools drop the connection | E only if the request would have left a transaction open |
| `ROLLBACK PREPARED` succeeded without running | An ending session confirmed anything that began with `ROLLBACK` | It confirms only a plain one |
| A reset in place of 08007 | A wide row was relayed as it came | A request that may commit a write has each row of up to 1 MB read whole. A wider one is completed with zeros, and 08007 voids it |

**Cost.** After 08007, pgx's and psycopg's pools learn of the close only with the next statement, which fails without running.

**Tried.** Reading rows of any width whole made a node grow by 700 MB for sixteen of 30 MB. A driver that hands out rows as they come
may now see the filler ahead of the error; a reset would have Laravel store the row twice.

**Tests.** `TestLostRequestIsToldWhatItMayHaveDone`, `TestLostPipelineGetsNoReadyForItsSync`, `TestEndingSessionConfirmsOnlyAPlainRollback`
and `TestLossInsideAWideRowIsTold` in `test/sessions`.
