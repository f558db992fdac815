# transaction_timeout did not end a parked row

Case: `wrong-transaction-timeout-ignored-for-parked-row`. Found by a model testing merged statements.

**How it showed.** With a limit of 1 s, an insert waited on behind a table's lock, and was stored long after.

**Cause.** The setting was dropped as one that changes no row, and nothing read it.

**Fix.** The shorter of it and `statement_timeout` bounds the row's wait, whether it was set by the client, at login or for the role. If it is the one,
the client gets FATAL 25P04 and its connection ends. A row that has been sent still gets its true outcome, and one that then passes through gets its whole time again.

**Cost.** Reading a profile lists the server's settings once.

**Test.** `TestTransactionTimeoutEndsAWaitingRow` in test/merging.
