# Trying to make one client's setting or right reach another

A model that had written none of them tried the flushes that zones and tenants share, lent backends, merged reads, shared plans, the map of roles, and the node's own passwords.
Each script compared a node's clients with direct ones. They are rough and slow, and are not kept.

| Tried | Servers | Found |
|---|---|---|
| About 140 ways to reset or show a startup parameter on a lent backend, alone and in a block | 15, 18 | **Four wrong answers,** since [fixed](lent-backends.md): a reset in a pipeline, one in a named portal, the old name `sort_mem`, and a function with `SET DateStyle = 'default'` |
| About 170 writes from nine clients in other zones, styles and paths, as text, binary and literals, under defaults, checks, keys and policies | 16, 18 | Nothing |
| 82 triggers, and 60 reads and functions, from 20 clients that each differ in one setting | 15, 17, 18 | A notice that the server gives while it compiles a function, as of a name that is cut short, reaches only the first client. It is cosmetic, is in 66b5a6c3 too, and stays as a known issue |
| Forty tenants in wide flushes, while one's table, schema or rights change in 16 ways | 15, 17, 18 | Nothing |
| 450 drawn sets of a gateway's transactions, with local roles, claims, zones and paths, beside changes of roles and types | 15, 16, 18 | Nothing |
| 80 changes that give a statement another meaning for a new client | 15, 18 | **[A path that outlived its role's groups](bugs/new-client-searched-its-former-groups-schemas.md),** which is older than any sharing of plans |
| Mapped roles with defaults of their own, and requests that are sent after a `REVOKE` under load | 15, 18 | Nothing |
| Wrong, empty, old and other roles' passwords and certificates, also for replication, the console and in an outage | 18 | Nothing |

## What this does not show

- The node shares little just after DDL. In the two runs that counted it, the row of 80 changes met no bare statement and hardly a guarded one. The gateway's runs met no bare one either.
- It was then found that a function with `AT TIME ZONE` held its first client's reading of an abbreviation on PostgreSQL 18. None of my triggers had one.
- No fault was injected. `backend-password-command`, md5 and `auth-query` were not tried.
