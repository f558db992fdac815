# Clients with an old password depend on their role's backends

**Open.** Found by models that tested or wrote the neighbouring fixes.

A direct session keeps its own process through a change of password. Here clients share fewer backends than they are, the server opens no more for the
old password, and the protocol cannot ask a client to log in again. Only a backend for each client would be exact, and that is no pool.

| Case | Cause | Judged on paper |
|---|---|---|
| `wrong-terminating-only-backend-ends-client-with-older-password` | The last backend has gone | [A second one](one-lock-ended-clients-of-an-expired-password.md) only puts the end off by one termination |
| `wrong-pins-end-the-other-clients-of-an-expired-password` | All that are left are pinned | Waiting for a pin that may never end would keep clients from connecting again with a new token |
| `wrong-tenant-without-a-backend-is-ended-after-password-change` | A tenant needs a backend that logged in with its options | See [the fix for fewer tenants](tenant-ended-after-password-change.md) |
| `wrong-migration-ends-clients-after-password-change` | A backend that has run a definition which the node had not read is closed | Keeping it would hand whatever that code has left to the next client |
| `wrong-new-password-ends-clients-whose-role-has-no-backend` | With no backend to terminate, a purge cannot be seen, so [one is assumed](purge-found-no-backend.md) | Not assuming it revives an intruder. With more roles than backends, some role must be without one |
