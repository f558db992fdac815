# A new search of 0.4.0

Three models tested 0.4.0 side by side, on a loaded machine: the core under faults, real clients, and the operator's tools. Their finds are in [bugs/](bugs/), or among the [known issues](../docs/known-issues.md).

| Part | What ran | Finds |
|---|---|---|
| The core | 13 campaigns on PostgreSQL 15 to 18: 555,836 attempts and 363 faults, at only 60 to 1,000 attempts a second. Nine had `fsync` on, with their files in memory. No confirmed row was lost or doubled | 12 |
| Clients | Rails 6.1, Prisma's migrations, River through faults, and the suites of Sequel, DBD::Pg and psycopg 3 | 4 |
| Tools | Dumps, `pg_upgrade`, point-in-time restores, subscriptions, 13 failovers, and config files saved in other ways | 5 |

The campaign is an independent program that is not part of this project. [This patch](campaign-disks-and-balancers.patch) gives it full disks, HAProxy before the servers, `role-map` and `own-backend`.

## Leads that nobody has followed

- Six rows got 53000 after 30 s across short faults, once. Nine had times over 1.4 s late with no refusal, probably from cold backends.
- A campaign of upgrades on crowded cores flagged late 57P01s, three 57P03 logins, one 40001 and two late times.
- An idle new process takes much of a default budget from its busy predecessor.
- `check` passes a foreign or repeated `listen` address, and a `role-map` to a missing role. `plain-functions = "a, b"` may drop `b`.
- A lock on `pg_auth_members` holds up mapped clients. A console's login may release held logins of its role, whose triggers then commit in a pause.
- A merged read whose flushed Parse gave up its backend may keep that Parse's inferred types past a migration.
- A duplicate in a unit of several rows may run again with a later time. A reading in an evenly moving queue was lost twice in twenty, once, on overloaded cores.
- `EXPLAIN EXECUTE` of a missing statement sends an extra RowDescription.
- `TestDDLKeepsNoMemory` failed once on overloaded cores. The heap is a sawtooth of 3 MB that does not grow, and the test depends on where its two samples fall. What fills and empties is not known.
- `TestScripts` once found its node's port taken, while cases with another way of reserving ports ran on the same machine. That this was the cause is inferred.
- A reader found `quorum_test.go` weaker on needless refusals: it takes from the node's own memory which commits are needed, and should compute that.
- A blocked row's `transaction_timeout` begins again with each of its waits.
- Not tried: HAProxy before the nodes, a full disk on a node, psqlODBC, Rails 7 and later.
