# The last borrowed backend could not confirm a statement

Case: `error-first-statement-on-the-last-lent-backend-gets-40001`. Found by a model tracing a failed test.

**How it showed.** After a change of password, a tenant's first read of a table got 40001.

**Cause.** A first use reads definitions, so they are verified on a second backend. The old password opened none.

**Fix.** The node's own role reads them then. In another database than the URL's that costs a login, and needs `CONNECT`.

**Test.** The case, and `TestSingleStatementsBorrowOnceTheirLoginIsRefused`.
