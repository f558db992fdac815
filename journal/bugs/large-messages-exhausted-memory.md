# Large inserts at once exhausted memory

Case: `crash-many-large-inserts-exhaust-memory`. Found by a model in an earlier test of 0.1.0.

**How it showed.** 100 inserts of 30 MB took a node past 2 GB.

**Cause.** One message was bounded, and nothing bounded their sum.

**Fix.** A large message waits in its socket for room in `message-memory-mb`. [message-memory](../message-memory.md) has the options and the figures.

**Cost.** Large messages may wait for each other.

**Test.** `TestLargeInsertsStayWithinTheMemoryLimit` in test/operation.
