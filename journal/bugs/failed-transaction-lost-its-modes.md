# A transaction that failed without a backend lost its modes

**Symptom.** On PostgreSQL 19, `ROLLBACK AND CHAIN` after a cancelled wait for a backend began a `READ COMMITTED` transaction, where the first was `SERIALIZABLE`.

**Cause.** The node made a failed transaction on a backend with a bare `BEGIN`. Older servers forget a failed transaction's modes, so that did not show.

**Fix.** It sends the client's own `BEGIN`, and the server decides.
