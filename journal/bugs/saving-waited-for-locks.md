# An answer waited while the proxy's own query waited for a lock

**Found by:** a model testing prepared statements and sequences (`hang-commit-after-prepare-waits-for-a-migration`,
`hang-prepare-transaction-waits-for-its-own-locks`).

**How it showed:** A `COMMIT` after `PREPARE` waited for a whole migration. `PREPARE TRANSACTION` waited for its own locks.

**Cause:** Describing a new statement, and reading a sequence's value, need locks after the transaction has ended.

**Fix:** The Describe waits for no lock: the server gives the parameters first, and the result is learnt at the next use. If a prepared
transaction has locked a sequence, the client keeps its backend, and the value is read after its next statement.

**Test:** `TestCommitAfterPrepareDoesNotWaitForAMigration` and `TestPrepareTransactionDoesNotWaitForItsOwnLocks`.
