# Another database's migration failed a read on a borrowed backend

Case: `wrong-large-migration-elsewhere-fails-a-read-on-a-lent-backend`. Found by a model testing borrowed backends.

**How it showed.** A read got 40001 when any database committed thousands of objects while it ran.

**Cause.** Each backend then forgets all definitions, and with them the witnesses that no code had come and gone.

**Fix.** A statement that passes through [no longer borrows](../borrowing-without-refusals.md), unless the server refuses its client's login.

**Test.** The case, and `TestNoChangeOfDefinitionsFailsATenantsStatement`.
