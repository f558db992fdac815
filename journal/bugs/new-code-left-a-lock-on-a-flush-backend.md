# New code left a lock on a flush's backend

Case: `leak-new-triggers-session-lock-stays-on-a-flush-backend`. Found by a model testing merged writes.

**How it showed.** A table got its first trigger, which takes a session's advisory lock. A flush ran it and rolled back, and its backend kept the lock for good.

**Cause.** A backend was closed only if the old plan ran code.

**Fix.** Any table whose rows have run without its check passing is verified before the backend rests. If it has changed, it is read anew, and the backend stays only if it reaches no new trigger, function or type.

**Cost.** One round trip after a flight that ends in a rollback, and two more after DDL.

A model testing this found two faults. Built-in functions all counted as harmless: `leak-new-defaults-built-in-lock-stays-on-a-flush-backend`. And from PostgreSQL 16 on the table's OID was read as octal,
so any DDL cost the backend: `wrong-added-column-ends-a-client-with-an-old-password`. DDL that does add code can still cost a login its last backend.

**Test.** The cases.
