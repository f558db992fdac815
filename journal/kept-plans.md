# Statements and plans stay on backends

The rules for statements still hold. Clients no longer share a function's plans: see [new-names](new-names.md) and [steady-plans](steady-plans.md). [kept-names](kept-names.md) bounds a copy's age.

## The problem

Plans once leaked between tenants, and since then [each lease had ended them](plans-end-with-the-lease.md). A prepared select was parsed, described and planned in every transaction,
with a second round trip, and a function's statements too. A function with a `%TYPE` or enum variable cost a new backend at each call.

## The rule

A client may meet a plan only if a session of its own could have made it. `testdata/kept/traps.txt` has a script for each way in which that fails.

| What a plan holds | Rule |
|---|---|
| Types of parameters and results | Every Parse reaches the server. A later Bind goes to a shared copy only if that has the same types |
| The table that a name stood for | A copy must be younger than the client's Parse. A function's plan must be younger than the client's first call of any, the last DDL through the node, and a minute. Its names are verified at the client's first call of that one |
| Literals read under a time zone or style | Copies and plans serve one set of settings. Custom settings, timeouts and `application_name` are left out, so that tenants share |
| A right to a schema | A function's plans serve only transactions with no change of role, and go when the backend reads of any role |
| A folded setting, or `'now'` | The proof calls it listed. The shared statements are closed and the plans dropped before it runs, and again after |
| A variable's type | The backend keeps the verdict, and is closed when that changes. It is verified after each login, at a client's first call, and every ten seconds |

## Options

**Names.** Keeping statements under their clients' names is the shortest patch, and suits drivers that name by a hash. But `EXECUTE`, `PREPARE` and a Bind of an unknown name would each have
to be kept from another client's statement. With names of the proxy's own, only the Bind is translated, and whatever could list or drop them first has them closed.

**A new table earlier in the path.** The first design verified each name after each login. Dropping the plans instead needs no look-up, which inside a transaction would need a second backend.
It also covers a revoked role ahead of the statement, where the check sees it only afterwards. Under constant logins it comes to what new direct sessions would plan.

**Local roles.** The first design dropped plans only for a client that had never had the role. A gateway's connections have all had every role, so that would have protected nobody there.
The roles must now be the same. A statement needs no such rule, since its client's own Parse has passed the test of the schema.

**What a second reader found,** within minutes of the first version, by alternating two clients a dozen times. The roles were a set, so `SET LOCAL ROLE NONE` went unseen, and the next client of the
role used a plan of the login's. The first call was the session's, not each function's. And the proof did not know that a `SET` clause or a definer also shapes the plans of the functions below it.
A second pass found that a verdict says which roles a function *may* take. Plans are now shared only behind the client's own, unconditional change of role.
A third found that plans were not dropped ahead of `LOCK t; SELECT f()` or `ROLLBACK; SELECT f()`, where a `DISCARD` cannot come first, and that a cursor runs its code after its role has changed.
The first statement now goes ahead by itself, and a change of role behind any code makes the plans private.
So the rule for roles, which had become a list of dangers, is now a list of two shapes. And a client's `DISCARD PLANS` now counts on every backend.

**The second shape went too.** It was one unconditional change of role ahead of all code, for gateways such as PostgREST. A fourth and a fifth pass each found leaks in it: a change that was bound and never run,
one that had ended within the query, and one that the planner folded away beside a NULL. So no plan is kept behind any change of role, and the code that told roles apart is deleted.
Gateways pay a reset and new plans for each request; that was not measured. The fifth pass also found that a Parse runs a domain's check in an array literal, and so must fit the plans too.
Its 72 plays held with both changes.
The scripts had missed these since they were written from the rules. With seven rules switched off, 13 of the first 14 failed, as they should.

[the-check.md](the-check.md) has the figures.
