# A default that comes and goes during a login stays in that backend

[Since closed](../settings-at-a-login.md#a-default-that-comes-and-goes), by a design that replaces the one below. Found by a model testing the handling of changed defaults.

**How it shows.** A role's default is changed and changed back while one backend logs in. Later clients get the value that has gone.

**Cause.** `dial.raced` compared only the catalog's values before and after the login.

**Fix.** The hash of a role's defaults includes the versions of their rows. If it has changed since the last dial and the values have not, the dial is repeated.
If it has changed again, the backend serves one lease, so a job that keeps setting the same value starves nobody.

A role with no default at all that gets one and loses it again leaves no version. So each new backend also lists the settings whose source is a default, and its first role.
If the catalog lacks one of them, the dial is repeated likewise.

**Cost.** One more login for each role after such a command, and after any change of another database's defaults. Each backend's login lists the settings once.

**Open.** That misses a custom setting, and `transaction_timeout`, whose source the node's own query must overwrite
(`wrong-default-that-comes-and-goes-stays-in-a-backend`). These were judged on paper:

| Sign | Why not |
|---|---|
| The shared count of rows that logins have read from the catalog | Every login of a role that has a default raises it |
| The catalog's counters of changed rows | They arrive up to ten seconds late, so the wrong value would still be served meanwhile |
| The backend's own count of rows read at its start | It is sent off and zeroed before the first query |
| The dead index entry | The first scan that finds it dead hides it from later ones |

The counters were then tried, as part of the hash. The case passes, since its commands come from sessions that end and so send their counts. With both from one session that stays, clients still
got the value that had gone. It would also repeat every role's logins after a change to any one, so it was not kept.

The dead index entry was then tried in SQL. The backend counted it, but not once another login of the role had come between. With a snapshot held from before, it did so then too.
That is left to build, and would cost each login a second backend.

**Test.** `wrong-default-that-changes-and-changes-back-stays-in-a-backend`, `wrong-built-in-default-that-comes-and-goes-stays-in-a-backend`.
