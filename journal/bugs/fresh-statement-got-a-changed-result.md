# A statement that was just parsed failed with 0A000

**Found by:** a model testing prepared statements and sequences (`wrong-result-type-error-for-a-fresh-statement`).

**How it showed:** During `ADD COLUMN`, clients that parse each statement anew got "cached plan must not change result type".

**Cause:** After Parse and Flush the proxy gave up the backend, and with it the table's lock. And it described a merged insert from a check of
the table that was up to 100 ms old.

**Fix:** The backend is kept until the Bind, unless the client has paused and another needs one. An insert is described only from a check that
began after its Parse came.

**Cost:** A Parse of a merged insert that is sent by itself, as lib/pq and PDO do, waits for a round trip. Clients that ask together share it.

DDL can still come between a flushed Parse and its Bind if the backend was given up, or [the statement is an insert](migration-between-an-inserts-parse-and-bind.md).

**Test:** `TestNoMigrationComesBetweenAFlushedParseAndItsBind`, and "a statement is parsed right after a migration from elsewhere" in
test/sessions/testdata/plans.txt.
