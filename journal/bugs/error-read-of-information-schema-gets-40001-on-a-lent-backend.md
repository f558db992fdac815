# A read of information_schema failed on a borrowed backend

Case: `error-read-of-information-schema-gets-40001-on-a-lent-backend`. Found by a model testing real clients and schemas.

**How it showed.** With no DDL, a tenant's read of `information_schema.tables` got 40001.

**Cause.** The built-in domains behind that view are in no proof. The backend loaded their checks, which looked like a domain that had come and gone.

**Fix.** A statement that passes through [no longer borrows](../borrowing-without-refusals.md), unless the server refuses its client's login.

**Test.** The case.
