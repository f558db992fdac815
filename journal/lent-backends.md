# Lending a backend to a client with other startup parameters

## The problem

A backend served only clients with [its own startup parameters](startup-options.md), since `RESET` returns to those. With more busy sets than backends, each statement that passed through [cost a login](turns.md).
250 tenants with a path at login made 1,252 logins in 10 s, and 48 nodes with three zones had a p99 of seconds.

Nothing changes what a reset gives on a live connection: we read `guc.c` for a way, and SQL reaches none. Nor can a reset be made to fail. So a lent backend must never run one unseen.

## The options

| Option | Verdict |
|---|---|
| Always give the zone by `SET` | The first trial. It ended the collapse, and stored wrong times after a `RESET` |
| Lend only to statements that are proved to reset nothing | Not enough. A proof is of the definitions that the node last read, so the first call after a migration runs the new code under the old proof |
| Test the values behind each statement | Misses code that resets, reads and puts the value back |
| A check that raises an error in the server if the backend has read any definition | No round trip, but each `ANALYZE` would abort clients' transactions |
| **Confirm the proof behind each statement, and hold the commit until then** | Chosen. One more round trip for each statement, and only on lent backends |
| Lend only to single statements | Refuses nothing, but transactions alone still evict each other |

## The design

While it is lent backends, a session has its parameters among its settings, as if it had set them. So carrying them, plans, prepared statements and flushes need nothing new. It goes back and forth between two leases.
Only a list of settings is lent. A login's profile is read in the same way, which had cost a login for each set.

| What the client sends | As a transaction's first statement | Later in a lent transaction |
|---|---|---|
| A proved statement that resets nothing | Lent | Runs |
| `RESET`, `RESET ALL`, `SET .. TO DEFAULT` | Its own kind of backend | Runs, and the node sets the client's value behind it |
| A reset by `set_config` or in a `DO`, unproved code, `pg_settings`, a deferred trigger, a text with its own commit | Its own kind | 40001 before it runs |
| Code that has been replaced by such | 40001 before its commit | The same |

The confirmation is the usual check, sent inside the transaction. If the backend has read any definition, the versions are read on another backend. If one has changed, the statement is proved again,
and the settings' sources are read too, in case it has run a third version. A deferred trigger runs behind any confirmation, and `SET CONSTRAINTS` would change the order of nested ones, so it is not lent to.

## Code that comes and goes

Versions that are read behind a statement miss code that was replaced twice while it ran, or made and dropped. If that also puts the value back, nothing shows. A test with two gates got the server's zone so from a body, an overload and an operator.

| Option | Verdict |
|---|---|
| Refuse whenever a version has changed | It misses an overload, and each migration would cost a 40001 |
| Refuse whenever the backend has read a definition | Each first use and each `ANALYZE` would |
| Use the looks of shared plans | Their span begins at the backend's last look, so DDL from long before the transaction would refuse it |
| **Witnesses of its own, set ahead of each lent transaction** | Chosen. One more prepared statement, in the same write |

A backend forgets all its lists of functions, or of operators, when any one changes. If it has read definitions, it is asked whether it still has two lists that nobody else asks for.
So only a transaction *during* which such DDL commits is refused. We had one for relations too, which refused each statement that had waited behind a migration of its table. A statement keeps its relations locked, so it went.
Our first form refused whenever a witness was gone, and a test failed by chance. We take it that a large commit in another database had overflowed the server's queue of news, after which each backend forgets all.
A further witness then excused that case, which left an overload that came and went in it unseen. It is gone again, and the tests of lending have servers of their own.
A domain's checks have no witness that is private, and the five built-in ones would cost each new backend a sweep. So a statement that reaches a domain is not lent to. Nor is any without `track_counts`.

## Code that was there all along

`wrong-cast-that-comes-and-goes-resets-a-lent-backend`: a cast leads to an old function for the length of one statement. No cache of the server's is emptied by a cast, and its row is gone.
We had left that as something that no SQL shows. But a node need not lend, so that is no excuse.

| Option | Verdict |
|---|---|
| A witness for each way there | The list does not end: casts, a schema or a type that is renamed and renamed back, a trigger whose lock a handler gave up, a domain with a function's name. For casts, each backend would first have to load all, or a first use looks the same |
| Count the dead entries of `pg_cast`'s index | Any other scan may remove one once our statement's snapshot has gone |
| Run the statement again if the backend has read any definition | Each first use would waste an ID, and a block's later write cannot be undone |
| Lend to no statement that runs code | A cast reaches a function from any statement |
| **Lend only in a database that has no code that may reset** | Chosen. It does not matter then where a statement is led |

Only the last was built. One query searches the functions' texts for the words of a reset, of dynamic SQL and of a handler, and the stored trees for `set_config`, `pg_settings` and the functions that run a query.
It runs before the first loan, and behind each lent statement that has read a definition. There it only compares versions, unless they have changed, and sessions share its answer.

That leaves code which is itself made or dropped during the statement, and there are only three places for it:

| Place | What shows it |
|---|---|
| A function | The witnesses above |
| A view, default, check, policy or trigger's condition | The statement keeps its relation locked, since no function has a handler. So the search still finds it |
| A domain's check | The backend's count of the checks that it has loaded, from the witness to the confirmation. If it had that one already, the statement that loaded it has barred the lending |

**The price.** A database with one function that has `EXECUTE`, `set_config` or a handler gets no loans, and is as slow with many sets of parameters as it was before them. The known extensions' functions do not count.
The statements that are running when the first such function is made get 40001. The search goes by words, so a function could hide a reset by a semicolon in a comment, or by escapes in a string. That would harm only its own caller.

## What stays

- **40001 when a function changes.** One replacement cannot be told from two, so the lent statements that are then running are refused. So are those whose backend a large commit in any database has made forget all. The check of the promises replaced one unrelated function each second, and 1 to 2% of all attempts got it.
  Now the first refusal ends the lending until the functions have been left alone for 10 s. A single statement could be sent again on its own kind of backend, if its replies were held. That was not built.
- **`source` in `pg_settings`** now follows the statements, since a lent backend gives `session` either way. Where the text cannot tell whether a setting was made, and the value is the login's, it can be wrong. No value rests on it.

## When to lend

A refusal is an error that a direct client does not get, so it must be rare.

- Nothing is lent unless a role's clients have several sets, and the node has under four backends for each set.
- Single statements are lent to after three logins that lending would have spared. Longer transactions are only after three evictions.
  The first form counted any login for both. The seeded comparison of unlike clients then met refusals on a node that had room.
- Where the sets outnumber the backends, single statements are lent to at once, and from six nodes on transactions are too. A turn lasts 20 ms for each node, so among a hundred the third login came only after seconds.
  We first had a transaction wait 50 ms for its turn before it began the lending. At one transaction a second on each node it seldom did, and 24 nodes went on replacing backends: 178 logins and a p99 of 61 ms, against 79 and 28 without the wait. Each is one run.
- One statement that would have been refused, on any kind of backend, ends the lending to that role's transactions. So a role meets the error once on a node, and a node that has run for a while mostly knows.

## The gain

`carpoolbench tenancy --small`, on four busy cores for everything. With 250 tenants and the path at login, logins in 10 s fell from 1,252 to 39.
That made the load equal to one whose tenants `SET` their path: a flush for each tenant then held both at a tenth of the direct rate or less.
With shared flushes they made 11,400 and 13,300 requests a second. The gap is the look-up behind a backend's first use of each tenant's table.
On twelve nodes with four backends each and three zones, times as local text, the p99 was 18 ms against 15 with one zone. Each figure is one run.

**Missed:** 100 nodes with four backends each and three zones. On a quiet 32-core machine, 13 to 17 s after a cold start, their p99 was 1.6 to 3.2 s against 81 to 105 ms with one zone, after about eight more logins on each node.
48 nodes were within 1.05 times. With lending at once, three runs in turn made 466, 421 and 441 logins, against 1,103 and 948, and a run that did not end; one zone makes about 400.
That machine's cores were taken half of the time, so even one zone was seconds behind, and those runs give no p99.

## What a second reader found

A model that did not write this played some 140 ways to reset or show a parameter, and got four wrong answers. A `RESET` in the middle of a pipeline was not completed, nor one in a portal that was executed later:
the node tracks the portals of only a few kinds of statement, and our own test had sent each statement with its Sync. `sort_mem` is a second name of `work_mem`, which is no longer lent. And a function's `SET DateStyle = 'default'` was missed.
It also showed that a client which got pinned on a lent backend could be refused for good, so a pin is now refused there instead.

A third reader compared twelve tenants on 12 or 16 backends with direct connections, on PostgreSQL 15 to 18: 33,000 random steps of settings, resets, savepoints, roles and pipelines, with 21,000 lent leases.
No value differed. The `source` in `pg_settings` did, both ways between `client` and `session`. Sixteen roles whose rights, memberships and logins were revoked and granted again showed no difference in 9,400 statements and 550 logins.

## A cost that was found late

- **A client that pauses behind its `BEGIN` gets a stand-in of its own kind,** since its first statement is not known yet. On twelve overloaded nodes with four backends, 215 requests in a short run asked so with no statement, and in another such run 80 backends for statements replaced others.
  We take it that those were stand-ins, since no other request lacks one. Without the overload there was none. A lent stand-in that is given up if the first statement does not fit would end it.
