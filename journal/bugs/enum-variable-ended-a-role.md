# A function's variable ended a role's clients after a change of password

Case: `wrong-enum-variable-ends-clients-after-password-change`. Found by a model that tested [the fix which caused it](function-kept-an-old-type.md).

**How it showed.** After a password was rotated, one insert whose trigger has an enum variable ended all of the role's clients with 28P01.

**Cause.** Each such transaction closed its backend, though the login could open no other.

**Fix.** A backend is kept if the server refuses its login, which a trial finds out before the last one is closed. It then notes a version of all types and
columns, and its client's `search_path` and role. It serves only while those are the same and the login is still refused. New types, tables and partitions do not count.

**Cost.** One more login when a password login's last backend is closed for that reason. While the login is refused, one catalog query in each lease.
The version is read after the first such transaction, so DDL that another session commits during that one is not noticed (`wrong-kept-backend-misses-a-replaced-type`).

**Test.** `TestRotatedPasswordWithAVariableOfADomain` in test/access.
