# A burst of notifications ended a listener that was reading

**Found by:** a model testing drivers (`loss-burst-of-notifications-ends-a-listener-that-is-reading`).

**How it showed:** One statement notified 100,000 times with 1 KB. A listener got a tenth of that, and then 53200.

**Cause:** The node read the shared backend at full speed, and ended a client that was 32 MiB behind.

**Tried, and undone:** The node stopped reading while all listeners of the role had something left to take. That mended the case, but a model that read the change broke it twice.
The server process then blocks in a write while it has a transaction, so others' `DROP DATABASE` and `CREATE INDEX CONCURRENTLY` hung (`hang-listener-in-a-transaction-holds-up-others-ddl-after-a-burst`).
And the node missed a restart (`wrong-listen-fails-after-a-restart-behind-a-slow-listener`). To stall others is worse than to end one listener with an error that says why.

**Fix:** What comes for a client that is 4 MiB behind goes to one log for all clients, whose full segments of 16 MiB move to unnamed files. The client's queue has one entry for each segment, with its channels.
So millions of small notifications cost as little as a few large ones, and a thousand slow clients as little as one. A file for each client, or only the payloads on disk, would have failed one of those.
No file is read or written under the hub's lock. Without a disk, the segments stay in the node's 256 MiB.

The same mistake was in the lease: a listener's own backend sends all that came during its transaction, and 32 MiB of that ended it. Those are now dropped if the hub has them too, and sent on at once if the hub has no channel of that client's.

**Cost:** Disk space while a client is behind, up to the 8 GiB that the server's own queue holds, or half of what is free. Past that a client is still ended, where the server would refuse the `NOTIFY`. It can hold up only those that it refuses, and the node cannot.

**Tests:** `loss-burst-of-notifications-ends-a-slow-listener-beside-a-quick-one`, `loss-burst-of-notifications-ends-a-listener-in-a-transaction`, and `TestSpooledNotificationsAreThoseOfAPlainQueue`, which is seeded.

A burst within a request that adds a channel has [its own entry](loss-burst-on-a-new-channel-ends-its-listener.md).
