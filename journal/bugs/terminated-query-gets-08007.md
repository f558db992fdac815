# A terminated query gets 08007

**Open.** Case: `wrong-query-that-is-terminated-by-its-backend-pid-gets-08007`. Found by a model testing signals.

**How it shows.** `pg_terminate_backend`, by the ID from `pg_backend_pid()`, stops `SELECT pg_sleep(60)` outside a transaction. Its client gets 08007, and directly 57P01. It makes no difference whether the call goes through the node. In a transaction it got 57P01, and so did an `INSERT .. SELECT`.

**Cause,** by reading. The server ends the backend. `link.fate` counts a request that commits by itself as uncertain, since that error can also come behind a commit.

**Tried.** No fix was tried, for lack of time.

**Left to try.** Pass 57P01 on where the statement is proved to write nothing. For one that may write, 08007 is the safe answer.
