# A burst of notifications ended a listener that was reading

**Found by:** a model testing drivers (`loss-burst-of-notifications-ends-a-listener-that-is-reading`).

**How it showed:** One statement notified 100,000 times with 1 KB. A listener got a tenth of that, and then 53200.

**Cause:** The node read the shared backend at full speed, and ended a client that was 32 MiB behind.

**Tried, and undone:** The node stopped reading while all listeners of the role had something left to take. That mended the case, but a model that read the change broke it twice.
The server process then blocks in a write while it has a transaction, so others' `DROP DATABASE` and `CREATE INDEX CONCURRENTLY` hung (`hang-listener-in-a-transaction-holds-up-others-ddl-after-a-burst`).
And the node missed a restart (`wrong-listen-fails-after-a-restart-behind-a-slow-listener`). To stall others is worse than to end one listener with an error that says why.

**Open** (`loss-burst-of-notifications-ends-a-slow-listener-beside-a-quick-one`, which shows it without timing). Left to try: keeping the backlog on the node's disk.
