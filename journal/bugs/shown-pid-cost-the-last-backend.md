# Selecting `pg_backend_pid()` cost a login its last backend

Case: `wrong-pg-backend-pid-in-a-transaction-ends-clients-with-an-old-password`. Found by a model testing passing through.

**How it showed.** After a change of password, one such call in a transaction ended the role's other clients.

**Cause.** [Closing a backend whose ID a client knows](backend-pid-named-anothers-work.md) did not ask whether another could be opened.

**Fix.** An irreplaceable backend stays. Its ID can then name another client's work, which is the lesser harm.

**Tests.** The case.
