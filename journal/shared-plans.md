# Sharing plans, behind a look

Its list of what a plan holds has since given way to [a stricter rule](no-plan-outlives-a-change.md).

## The problem

Sharing had been [built and taken out](steady-plans.md) [three](new-names.md) [times](kept-names.md), since the server ends no plan when a namesake, an overload or a cast comes.
Every design looked *ahead* of the statement, and so missed DDL that committed while it waited for a lock. Without sharing, a prepared statement cost a Parse and a round trip in each transaction,
and a call cost `DISCARD PLANS`.

## The rule

A new session's plan is always a right answer. Another client's counts only if it is shown to equal that, before any reply or commit.

| A statement is | If | It costs |
|---|---|---|
| Bare | Each operator and call has an exact match in `pg_catalog`, each value has a built-in cast to its column, and no table can be hidden | Nothing |
| Guarded behind its Bind | A look covers all that it holds | The look, and in a block a savepoint |
| Guarded behind its Execute | It runs functions too, and can be undone without a trace | The same |
| Parsed again, with functions' plans dropped | Otherwise | As before |

A statement finds its own names in its Bind, after it has its locks. So a look *between Bind and Execute* is exact, and needs no undoing of any effect: the savepoint is released before the statement runs.
A write in a block thus gets no subtransaction, and its rows are never held. Only functions find names later.

## What a plan holds

| It holds | The server ends it | The look |
|---|---|---|
| Schemas, operators, and the objects in it | Yes | |
| A function that an overload would beat | No | A miss that any change of a function makes the backend forget |
| A table that a new one would hide; the types of a record's fields | No | The same for relations. For a table, only if the path has two schemas |
| A cast, or the want of one | No | A scan of the database's own casts, so only under `READ COMMITTED` |
| Types by name, and a call of one argument that a new domain would turn into a cast | No | `to_regtype` of each name |
| An enum's labels | No | A scan of those |
| Its role's rights and policies | Only on some releases | `current_user`, a miss in the memberships, and reads of that role and of one definer |
| The server's settings | No | The time of the last reload |
| A domain's default and checks, collations, text search objects, `regrole` and the like | No | None: such a text is not shared |

## Sending a statement again

The line keeps the bytes that it has sent, and leaves the replies unread until the guard has passed. If that fails, it rolls back, drops the plans, and sends the same bytes without the guard.
So the session sees one run, and none of its bookkeeping is taken back.

| Trap | Rule |
|---|---|
| The statement's own error may be the plan's | A look follows the rollback. If that finds nothing, the error stands, and nothing runs twice |
| An error under the savepoint would keep the block's locks | The savepoint is released, and the block is failed again |
| A deferred trigger runs behind the guard; a notice would be held back | Such code is not guarded |
| Replies over 1 MB | A read is dropped and sent again. A write's are let go, and a failed guard then gives 40001. That statement is not guarded again |
| A failed guard logs an error, and an `ANALYZE` fails one for code | None is armed for a second, and other backends are marked so that they hear of it ahead |
| The look's scan of the casts would fail the next check | The check counts the parser's reads of that catalog, by their index |
| DDL gives code to a table after its proof | While others' plans are there, any statement on a table is guarded or drops them. They are offered only for 250 ms after their last use |

## Wrong guesses

- That a trigger without calls or casts is bare. Its plan holds the types of `NEW`'s fields, and `ALTER COLUMN` ends none of it. Only `NEW.x = now()` on an unrounded `timestamptz` holds nothing.
- That a scan for calls and casts tells a bare statement. `SET note = 7` has neither, and a new cast changes what it stores. It takes each column's type, and so a small parser.
- That the session could read the request again, as a first trial did. Each reply had by then been counted by the parts that decide on commits and losses.
- That `DISCARD SEQUENCES` could simply share the client's transaction. It left an unnamed portal, which the seeded test of message orders found.
- That the server ends a plan when a domain in it changes. An omitted column of a domain without checks leaves no trace in the plan, so a newcomer stored NULL in place of a new default. A second reader found it, with 32 further plays.

## What it gained

`carpoolbench pgbench --processes 1 --clients 200 --scale 10`, two rounds of 2 s on four cores of a very busy machine. CPU in µs for a transaction, the server's and then the proxy's.
"After" has other work too, such as [affinity](affinity.md). [The gateway](gateway.md) has its own figures.

| Load | Before | After | PgBouncer | Target over PgBouncer |
|---|---|---|---|---|
| `call` | 435 to 618, 121 to 171 | 309 to 320, 114 to 123 | 122 to 242, 36 to 41 | 0.8: **missed**, at 0.44 |
| `insert` | 209 to 231, 155 to 169 | 185 to 227, 140 to 170 | 139 to 189, 73 to 87 | 0.9: not shown |
| `tpcb` | 860 to 1,021, 453 to 535 | 913 to 939, 469 to 489 | 674 to 1,221, 178 to 418 | 0.9: not shown |

The last two use the simple protocol, which has no statement to share, and did not measurably change. Their rates drifted too much to compare.

## What is left

- **A cheaper lease was not built.** A call now pays for a look and a check, which ask in part the same and could be one statement. The node's CPU is two to three times PgBouncer's.
- **Many tables beside DDL** (`carpoolbench tenancy --small ddl`) get 0.02 of direct before, and 0.03 to 0.05 after. Without the DDL it is 0.11, and still rising after 8 s. By the server's log, each transaction there paid for a catalog read, a probe of sequences in a `DO` block, and a sweep's probes, since its table's proof was new or stale. `far` got 0.54 of PgBouncer in one run.
- Two migrations within one statement, of which the first gives a table code or a domain and the second changes that, are covered by no proof.
- A bare statement's copy outlives the loss of `USAGE` on its schema through a membership until the backend's next check, as a direct session's plan does for good. Rights on the table are tested at each run.
- The model in `residue` plays no borrowing. Only comparisons with direct connections test that.
