# A function's variable ended a role's clients after a change of password

Case: `wrong-enum-variable-ends-clients-after-password-change`. Found by a model that tested [the fix which caused it](function-kept-an-old-type.md).

**How it showed.** After a password was rotated, one insert whose trigger has an enum variable ended all of the role's clients with 28P01.

**Cause.** Each such transaction closed its backend, though the login could open no other.

**First fix.** The backend was kept while the server refused its login, with a version of all types. That was read after the first such transaction,
so DDL during that one went unnoticed, and other clients got the old rounding.

**Fix.** Such a backend is closed only when a type that it has compiled changes, and then whatever becomes of its login (`limit-backend-with-a-replaced-type-is-not-kept`).

**Test.** `TestRotatedPasswordWithAVariableOfADomain` in test/access.
