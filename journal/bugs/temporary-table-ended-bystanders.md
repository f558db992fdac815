# A temporary table ended other clients after a change of password

**Found by:** a model testing sessions (`wrong-temporary-table-ends-bystanders-after-password-change`).

**How it showed:** After a password was rotated, one client made an `ON COMMIT DROP` table, and the role's other clients got FATAL 28P01.

**Cause:** A client that has had no temporary object closed each backend that has a temporary schema, though no other could be opened.

**Fix:** Before it closes a password login's last backend, the pool opens another. If the server refuses the login, the client uses the old
one. There its first temporary object would not make the server plan anew, so a statement that may create anything gets ERROR 28000.

**Cost:** One more login when such a last backend is replaced, and that error, which the manual lists.

A function's variable [did the same](enum-variable-ended-a-role.md).

**Test:** `TestRotatedPasswordWithAnotherClientsTemporaryTable`.
