# A look-up tripped its client's idle timeout

**Found by:** a model testing drivers (`wrong-look-up-in-a-transaction-trips-its-idle-timeout`).

**How it showed:** A client that was never idle got 25P03. Its role's `CONNECTION LIMIT` was in use, and `idle_in_transaction_session_timeout` was 500 ms.

**Cause:** A statement that names an unread table waits for a look-up on another backend. Its own backend was idle meanwhile, and it took the node a second to notice that the role could have no other.

**Fix:** The node first sends that backend a Flush, which stops the server's timer until the next ReadyForQuery. The wait of a second stays: giving up sooner would leave more definitions unread.

**Test:** That case.
