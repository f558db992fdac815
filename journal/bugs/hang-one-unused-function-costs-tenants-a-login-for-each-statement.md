# One unused function ended all lending

Case: hang-one-unused-function-costs-tenants-a-login-for-each-statement

**Found by** a model testing at the limits.

**How it showed.** With 1,000 paths at login, each read cost a login once the database had a function with a handler.

**Cause.** A word such as `EXCEPTION` in any function barred all lending in its database.

**Fix.** Each statement is judged by what it reaches. 3,000 reads then cost 34 logins.

**Test.** [The case](../../test/known/fixed/hang-one-unused-function-costs-tenants-a-login-for-each-statement.py), and `test/sessions/lent_test.go`.
