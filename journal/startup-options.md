# Backends that log in with their client's parameters

## The problem

`RESET` returns a setting to the value that the *backend* logged in with. Backends logged in with nothing, and got a client's
startup parameters by `set_config`. After anything that looked like a reset, the session put them back wherever a value looked
like a default. Each guess had its misses, and a miss stored rows under another tenant, role or schema.

| Option | Why not, or why |
|---|---|
| Follow each reset that ran | A function can reset and insert in one statement, and no statement of the proxy's fits in between |
| Take a backend with the parameters only for a statement that can reach a reset | Inside a transaction the backend has been chosen already |
| **Log in with the client's parameters, as it spelt them** | Chosen. The server does every reset, and reads options that the proxy does not understand |

The first two were judged on paper.

## Who shares a backend

- **Statements** run only on backends with the same parameters. With more busy sets than backends, each statement costs a login.
- **Flushes** reset nothing, so they still get the parameters by `set_config`, and tenants still merge. A parameter that would act otherwise
  that way (one that only a login takes, one that a login ignores, a value that is not ASCII) stays in the flush's login.
- **A login's profile** is read on a backend with the parameters, less the custom ones, which may differ for each client. So the server
  judges the options, and the client has a backend that can serve it after its password has changed. For the custom ones
  [a second backend is opened](bugs/tenant-ended-after-password-change.md), while there is room.
- **`application_name`** often differs for each client, so no backend logs in with it. A `SET` follows each command that resets it. After
  a reset inside a query the setting's source tells exactly whether it is needed, but only once that query has ended.
  So a client with such a query is [the exception](bugs/query-reset-the-name-to-nothing.md).

## Wrong guesses

- We took a queue for each set of parameters to be harmless. But the pool keeps a backend for "a login that has none", and each new set
  claimed that one. `TestWaitForABackendEndsOnCancelOrTimeout` showed it.
- The statement that put values back was a `SELECT`, which takes the transaction's snapshot. A `RESET` does not.
- A backend that starts in another role or encoding reads its login's defaults differently, which would look like `ALTER ROLE`. That query now sets both aside.
