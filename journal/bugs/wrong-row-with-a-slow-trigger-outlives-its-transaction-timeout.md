# A row with a slow trigger outlived its transaction_timeout

Case: wrong-row-with-a-slow-trigger-outlives-its-transaction-timeout

**Found by** a model reading the code of solo rows.

**How it showed.** A merged or solo row whose trigger took longer than its client's `transaction_timeout` was stored.

**Cause.** A flush with functions took over only a client's `statement_timeout`.

**Fix.** It takes the shorter of the two. A row that outlasts it goes to its session, where the server ends it. Such a row follows no solo row.

**Cost.** The row runs for its timeout twice or three times.

**Test.** The case.
