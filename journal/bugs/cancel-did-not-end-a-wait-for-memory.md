# A cancel did not end a wait for message memory

Case: `hang-cancel-does-not-end-a-wait-for-message-memory`. Found by a model that looked for waits with no end.

**How it showed.** A large row waited for memory behind others for a locked table, and its cancel did nothing until that lock had gone.

**Cause.** A request can be failed only once it has been read.

**Fix.** A cancelled request takes its room from the share of clients that hold a backend. It is read, fails at once, and gives that back.

**Not changed.** `statement_timeout` does not count that wait, as a server's does not count the arrival of a message.
