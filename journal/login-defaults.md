# A client keeps the defaults of its login

## The problem

Three faults had one root: the pool knew one set of defaults for each role, learnt up to 5 s late.

- `ALTER ROLE .. SET search_path` sent a connected client's inserts to another table. Directly it keeps what it logged in with.
- A login just after such a change got the old default, and a role that was dropped and created again logged in as the old one.
- After the server reloaded `TimeZone`, only the client that next used each backend was told, and a merged upsert stored a literal 9 hours off.

## Old defaults

| Option | Why not, or why |
|---|---|
| Give connected clients the new defaults | What 0.1.0 did. It moves rows |
| Replay the old defaults as session settings | `RESET` undoes them, so the session layer would have to emulate it, and the merge engine carry them |
| Keep the old backends for the old clients | Exact, but no new one could ever be opened for them |
| **That, and open new ones with the old values as startup parameters** | Chosen. Startup parameters beat `ALTER ROLE`, and are what `RESET` returns to |

The first three were judged on paper. The defaults became part of `backend.Login`, which sessions and flushes already used as
their key, so neither needed a line changed. A default that was added later must be undone with the server's own value, which
no backend that has the default can show. So each trial login keeps the values of all settings that a user may make.

A backend may start just before a change and read the catalog just after it. One that reads other defaults than were assumed
when its dial began, or than the stamp below showed, is therefore closed, and dialled again.

## Fresh logins

A trial login for each client would undo [the cache](logins.md). Instead each login needs a *stamp* that was read after its first
packet came: the role's OID, a hash of its settings and the time of the server's last reload. The cached trial is keyed by it.
The query takes no lock, and is prepared. In a storm it is shared, since a login waits its turn and shakes hands for longer
than the query takes. `BenchmarkLoginStorm` admitted 10,000 clients with 10 and 9 of them, in two runs. The machine was too busy
to compare its latencies.

Noticing only the changes that pass through the node was rejected: migrations mostly connect directly, or through another node.

## Reloads

Sessions' backends follow a reload as direct ones do, and a client is told whatever its backend reports differently from what it last heard.
A flush cannot work that way, since the report comes after its commit. So it is given the values that its clients were told as
explicit settings, which a reload does not touch. The node then only has to be prompt, and no longer exact: the health check reads
`pg_conf_load_time()` twice a second, and [so does each flush](bugs/reload-was-not-reported.md).

## The decoy

An absent role's SCRAM challenge had 4,096 iterations whatever `scram_iterations` said. Its salt also differed between nodes,
where a real one does not. Both now come from the cluster.
