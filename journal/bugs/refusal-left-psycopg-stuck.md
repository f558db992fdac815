# A refusal or a loss left psycopg stuck

Found by a model that ran drivers through drains and faults.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `hang-psycopg-never-reconnects-after-drain-refuses-begin` | After a rolling restart, each transaction of a pool's connections raised `AssertionError`, for good | The refused `BEGIN` had the status "idle". The driver had counted the transaction, and never touched the socket again | An ending session reports a failed transaction for a refused `BEGIN` |
| `wrong-refused-rollback-leaves-psycopg-in-failed-transaction` | A pipeline got no backend, and all later transactions got 25P02 | Its `ROLLBACK` shared a Sync with `DEALLOCATE ALL`, and so needed a backend too | The end of a transaction that has no backend is answered by itself, and what follows is the next request |
| `wrong-lost-backend-at-prepare-raises-valueerror-in-psycopg` | `ValueError` in place of `OperationalError` | ParseComplete came ahead of the error | A request that only prepares gets just the error |
| `wrong-session-ends-unannounced-after-failed-commit` | The statement after a failed one met a bare close, and so was uncertain | A loss behind an error was told to the next request only outside a transaction | It is told inside one too |

**Cost.** None: these paths run only after a refusal or a loss.

**Tests,** each seen to fail without its fix: `TestDrainAnswersTheNextRequestInsteadOfClosing` in test/operation, and in test/sessions `TestLossIsToldAsPsycopgCanTakeIt`,
`TestTransactionWithoutABackendStaysFailed` and `TestLossBehindAnErrorIsToldToTheNextRequest`.
