# A burst of notifications ended a listener that was reading

**Found by:** a model testing drivers (`loss-burst-of-notifications-ends-a-listener-that-is-reading`).

**How it showed:** One statement notified 100,000 times with 1 KB. A listener got a tenth of that, and then 53200.

**Cause:** The node read the shared backend at full speed, and ended a client that was 32 MiB behind.

**Fix:** It stops reading instead, while all listeners of that role have something left to take and none waits for an answer. The rest stays in the server's queue.

**Still open** (`loss-burst-of-notifications-ends-a-slow-listener-beside-a-quick-one`)**:** To wait in the other cases would let one slow client hold up its role's other listeners. Left to try: moving those to a new backend, behind a mark.

**Test:** That case.
