# A cancel did not end a wait for message memory

Case: `hang-cancel-does-not-end-a-wait-for-message-memory`. Found by a model that looked for waits with no end.

**How it showed.** A large row waited for memory behind others for a locked table, and its cancel did nothing until that lock had gone.

**Cause.** A request can be failed only once it has been read.

**Fix.** A cancelled request takes its room from the share of clients that hold a backend. It is read, fails at once, and gives that back.

**Timeouts.** `hang-timeout-does-not-end-a-wait-for-message-memory`. Simply counting the wait would also time out rows that only wait for others' rows or for a pause. So a message that has waited for its `statement_timeout`
may take the bypass, although its table is stuck. It is tried, and gets 57014 only if it meets a lock twice. A table counts as stuck after up to 2 s, so that can be late. The bypass keeps its bound.
