# `lastval()` was forgotten after DDL that dropped no sequence

**Partly open.** Case: `wrong-lastval-fails-after-ddl-that-drops-no-sequence`. Found by a model that followed a tester's lead.

**How it showed.** `lastval()` gave 55000 after `CREATE SCHEMA` in a function or beside a query, and after an insert and a `DROP` or `ROLLBACK`.

**Cause.** A draw from a sequence that is then dropped leaves no sign, and ends `lastval()` directly. The node assumed one wherever the proof allowed it.

**Fix.** A backend counts the rows that it adds to and deletes from `pg_sequence`, even if it rolls back. With none, the value stays. A call within the transaction tests that itself, and the node asks behind it.

**Cost.** One round trip behind such a transaction.

**Open.** The server may zero the counts a second after the mark, so a slow transaction still loses the value. So does one that makes or drops a sequence without drawing from it, since nothing then tells the two apart: `wrong-lastval-is-forgotten-after-slow-ddl`.

Random queries, compared with a direct connection, also found the reverse, before and after this fix: an old ID in place of 55000. A function's DDL had counted only in a text that began with a query, and not for a call in its own statement (`wrong-lastval-gives-an-older-id-after-a-function-with-a-scratch-table`). Both are mended.
An owner's draws are not read back, and its backend has no mark, so the same rule would cost it `lastval()` after any such DDL. That stays open: `wrong-owner-keeps-lastval-after-a-dropped-draw`.

**Test.** The case.
