# What a new backend costs

Three misses had one cause: roles that take turns, a distant primary in a node's first seconds, and a fleet's cold start. Each pays for new backends.

## Where the time went

PostgreSQL 18 on four busy cores. The first four rows are a new process's CPU from `schedstat`, as the median of 30. The others are typical durations in the server's log of `many-roles`, and have some waiting in them.

| Step | ms before | After | Round trips before | After |
|---|---|---|---|---|
| The process, and a client's first insert: **the limit**, which PgBouncer pays too | 4.1 | 4.1 | 2 | 2 |
| The look at the login's defaults | 3.7 | 1.5 | 1 | 1 |
| `DISCARD ALL`, the server's recovery, the count of passing defaults | 1.3 | 1.2 | 3, and one more for a flush or a trial | 0 |
| What those spare the first insert | -0.4 | -0.4 | | |
| The first mark, with a stamp now | 2 | 4 | 2 | 3 |
| Explaining the first transaction's reads | 1.5 | 1.3 | 2 | 2 |
| A sweep, a scrub and a new mark | 7 | 0.3 | 7 | 1 |
| **A backend for statements** | **19** | **12** | **17** | **9** |

So it is still three times the limit. What is left is a dozen statements, each parsed and planned on cold caches, of which none takes 2 ms.

## What each change gained

| Change | By itself |
|---|---|
| [The first check passes](first-uses.md#a-backends-first-transaction) | With 1,000 roles, 1,259 sweeps in a run fell to too few to show among the 30 costliest statements |
| A role with no defaults is read by a query without joins. If it has some, the old one follows, and the next login begins with that | 2.2 ms of 9.2 for a login and its first insert |
| A login's usual questions go in one write, and each is found answered by the code that asks it | With both, `far` went from 0.64 of PgBouncer to 0.78 |
| Convoys have a queue of their own. They had waited behind 200 clients' transactions | `far` from 0.78 to 1.02 and 0.96 |

`far` is `tenancy --small`, from the first to the third second, with the primary 20 ms away. In the first second the node still answers a third as many as PgBouncer.
It then has 26 backends for statements against 32, and makes that up by its convoys.

## A fleet's cold start

A new node costs the server about 140 ms before it runs at its steady price, so a hundred need 1.75 s of eight cores. While they share those, all are late together.

| For each node | ms |
|---|---|
| Parsing and planning the study's two queries | 39 |
| The same for the proof's two | 40 |
| Four logins, a first mark, and the flush's statements | 60 |

We tried to plan those four queries with no merge joins, no hash joins, no parallel paths and no reordering. None gained over a fifth on any, and each lost on another: the time goes to their hundred subqueries and the cold catalog.
To end it, nodes would have to take each other's studies, or the queries be split so that a plain table needs only a small one. Neither was built.
What was built halves the logins: [among many small nodes, lending begins at once](lent-backends.md#when-to-lend).

## A new connection for each insert

With the primary 20 ms away a login asks the server once, and the insert once. PgBouncer asks only for the insert. It had looked closer only because its 32 backends held it back.

| 32 clients, 96 backends; two runs | A second | p50, ms |
|---|---|---|
| PgBouncer | 904; 920 | 31; 30 |
| The node | 445; 428 | 63; 67 |
| The node, taking an answer of up to a second before ([patch](login-ahead-of-its-answer.patch)) | 719; 819 | 36; 31 |

The last admits a role whose `NOLOGIN` has just committed, and gives a new client old defaults. No design avoids that round trip and stays right, since the client may have heard of the commit by another way. So half of PgBouncer's rate is the limit there, and the node is at it.

## Logins that go on beside the load

On separate machines, 40,000 clients logged in to a hundred nodes with four backends each. The primary took 100 to 230 logins a second for a minute, and stored a fifth of the load.
A node repeated its two trial logins every 2.5 s for as long as any client logged in. Each trial evicted a backend, often the node's own, which came back with a census and new plans. That slowed the clients' logins, which kept it going.

We got the same on one machine, by a client that logs in to each node every 1.5 s beside the load.

| Change, from six nodes on | Measured, one run each |
|---|---|
| On a node of six backends or fewer, statements take no second backend from the trials' place for 15 s after one has evicted | Ten nodes: trials evicted 7 backends for statements, against 46 |
| There a look-up waits a second for the node's own backend before it opens a second, and two before it evicts that | 18 nodes: no own backend was evicted, against 104 |
| Every six nodes add twice `login-cache`, so that all together try a login about as often as three. The stamp is still read for each client | Twelve nodes made 48 trials in a run, where 18 had made 396 |

A password that comes as text is still tried at each login. What no stamp shows is noticed later, after 165 s among a hundred nodes: a rule in `pg_hba.conf` by a host name whose address changes is the one case that a second reader found. Separate machines have not seen these changes yet.
