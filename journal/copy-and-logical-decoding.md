# No COPY where logical decoding may read the rows

**Problem.** [`COPY`](flush-form.md#copy-as-a-second-form) logs a page of rows as one record, so a logical slot gives them all one LSN. A reader that resumes
behind the last LSN it has handled, or drops repeats by it, loses acknowledged rows. Directly each insert has its own. The manual only warned of this.
The case `loss-reader-that-resumes-by-lsn-skips-copied-rows` showed it.

| Option | Result |
|---|---|
| No `COPY` while the database has a logical slot | Wrong, by the server's source. From 16 on a standby has slots of its own, which the primary does not list |
| No `COPY` for tables in a publication | Wrong. `test_decoding` and `wal2json` use none |
| Read `wal_level` once for each backend | Wrong on 19, where the first slot raises `effective_wal_level` with no restart |
| Test the level before the rows are sent | Wrong on 19. A slot can be made between that round trip and the `COPY`, since the transaction has no ID yet |
| **Test the level after the rows** | Chosen |

The level is a fact of the table, and the check that follows each flush's rows compares it. A backend of 19 keeps its level from its first write to the end of
that transaction (`logicalctl.c`), so the check sees the level at which the rows were logged. If it differs, the flush rolls back and the form is planned again.
Any level but `minimal` and `replica` counts as logical.

**Cost.** A server with `wal_level = logical` loses `COPY` even if nothing reads it. When `COPY` was added, arrays alone cost the database 21 to 25 µs a row against
17 to 19. `share-lsn` turns it on again, and is off by default since only the operator knows the readers. The check gained one or two calls of `current_setting`.

**Tests.** `TestDecodedRowsHaveAnLSNEach` in test/merging, which on 19 makes the slot while the node copies, and drops it again. `TestShareLSNAllowsCopy`.
