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

## Built and run since

| Case | What was built | Outcome |
|---|---|---|
| `wrong-tenant-without-a-backend-is-ended-after-password-change` | A backend for each tenant while any place is free, and not only half | Kept, and tested by `wrong-tenants-past-half-the-budget-are-ended-after-password-change`. It costs idle backends. The open case now has more tenants than backends |
| The same | Also when that evicts another | Of 13 tenants on 12 backends, four were ended. Nothing is left to try |
| `wrong-new-password-ends-clients-whose-role-has-no-backend` | No login's second backend takes another's last | The role kept its backend. But each idle role then takes a transaction from the busy ones, down to one, so it was not kept. [Up to half](blocked-roles-shut-out-another.md) are now promised. With more roles than backends nothing is left to try |

Nothing was built for `wrong-pins-end-the-other-clients-of-an-expired-password`. Six pins need six backends from before an expiry that the node cannot foresee, so only a backend for each client would do.

## Why the three open cases have no fix

These hold for any node that keeps to `max-backends`, whatever its policy. Nothing new was built for them.

| Case | Argument |
|---|---|
| `wrong-tenant-without-a-backend-is-ended-after-password-change` | What `RESET` gives is fixed at a backend's login, so 16 tenants need 16 logins. At the change at most 12 exist, and afterwards the server accepts no password that the node has. Four tenants can get only an error or another's setting |
| `wrong-pins-end-the-other-clients-of-an-expired-password` | Six sessions' locks need six processes, all opened before an `ALTER ROLE` that comes without warning. Any idle client may ask for a lock, so the node would need a backend for each, always. Thousands of clients on a few backends exclude that |
| `wrong-new-password-ends-clients-whose-role-has-no-backend` | With more logins than backends, some login has none. Terminating its sessions then changes nothing on the server, so the node sees the same with and without it. Directly the client stays in one history and is ended in the other, and the node must be wrong in one. It ends the client, since the other error keeps an intruder |

A backend of the proxy's own role that takes the client's by `SET SESSION AUTHORIZATION` needs no password, but gives the client a superuser by `RESET`.
