# `lastval()` was forgotten after DDL that dropped no sequence

Case: `wrong-lastval-fails-after-ddl-that-drops-no-sequence`. Found by a model that followed a tester's lead.

**How it showed.** `lastval()` gave 55000 after `CREATE SCHEMA` in a function or beside a query, and after an insert and a `DROP` or `ROLLBACK`.

**Cause.** A draw from a sequence that is then dropped leaves no sign, and ends `lastval()` directly. The node assumed one wherever the proof allowed it.

**Fix.** A backend counts the rows that it adds to and deletes from `pg_sequence`, even if it rolls back. With none, the value stays. A call within the transaction tests that itself, and the node asks behind it.

**Cost.** One round trip behind such a transaction.

**Not enough.** The server may zero the counts a second after the mark, so a slow transaction still loses the value. So does one that makes or drops a sequence without drawing from it, since nothing then tells the two apart: `wrong-lastval-is-forgotten-after-slow-ddl`.

Random queries, compared with a direct connection, also found the reverse, before and after this fix: an old ID in place of 55000. A function's DDL had counted only in a text that began with a query, and not for a call in its own statement (`wrong-lastval-gives-an-older-id-after-a-function-with-a-scratch-table`). Both are mended.
An owner's draws are not read back, and its backend has no mark, so the same rule would cost it `lastval()` after any such DDL. That left `wrong-owner-keeps-lastval-after-a-dropped-draw`, and those mends caused `wrong-lastval-is-lost-behind-a-do-block`.

**Second fix.** There is a sign after all. `lastval()` has one error for "nothing was drawn" and one for "its sequence is gone", in the same words but from different lines of the source.
Where the counts leave a doubt, and for an owner, the node calls it and compares the line with that of a backend which has just discarded its values. Within the transaction, a call counts the sequences that were made and are still there.

That costs up to two errors in the server's log behind such a transaction, with a comment that says so. If no other backend answers in 2 s, the value is forgotten as before, or an owner's kept.
A call in the very block that makes a sequence can still fail, like `wrong-lastval-fails-beside-setval`.

**Tests.** Those cases.
