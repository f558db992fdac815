# A cancel did not end a wait for message memory

Case: `hang-cancel-does-not-end-a-wait-for-message-memory`. Found by a model that looked for waits with no end.

**How it showed.** A large row waited for memory behind others for a locked table, and its cancel did nothing until that lock had gone.

**Cause.** A request can be failed only once it has been read.

**Fix.** A cancelled request takes its room from the share of clients that hold a backend. It is read, fails at once, and gives that back.

**Still open.** `hang-timeout-does-not-end-a-wait-for-message-memory`. Counting the wait would also time out rows that only wait for others' rows or for a pause (judged on paper).
