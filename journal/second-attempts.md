# Four fixes that were built and not kept

Nine bugs were left open because attempts to fix them had failed. A model that had written none of those attempts read them.
Five had a build that was run against the server:

| Case | What was built, and how it failed |
|---|---|
| `loss-setting-made-by-a-definition-that-comes-and-goes` | [An owner at each changed version](owners.md). A migration then refused a third of the clients |
| `wrong-currval-fails-in-triggers-defaults-and-chains` | [A pin at the draw](sequence-values.md). Of 100 writers, 14 got through. The proof now sees such a call in a body, but only once the draw's backend is gone |
| `wrong-default-that-comes-and-goes-stays-in-a-backend` | [The catalog's counters](bugs/default-that-comes-and-goes.md). They come too late |
| `wrong-flush-makes-transaction-deadlock-victim` | [The shortest wait](bugs/flush-can-close-a-deadlock.md). The window stayed open, and a fifth of the flushes on hot keys rolled back |
| `wrong-migration-comes-between-an-inserts-parse-and-bind` | [A backend from Parse to Bind](bugs/migration-between-an-inserts-parse-and-bind.md). No such insert merged |

The other four rested on SQL alone, or had left the best idea out. So each was built on `f3abcf3`, and compared with a direct connection on PostgreSQL 18.
Each mends a part of its bug, and makes some answer wrong that is right today. All four stay open.

## `wrong-lastval-fails-beside-setval`

[setval-by-proof.patch](setval-by-proof.patch). The proof tells `setval` from `nextval`. If a statement is verified only to set its sequences, reads of their pages no longer count as draws.

| Beside `lastval()` in one statement | Today | With the patch |
|---|---|---|
| `setval` of another sequence, of the client's own, or in a function | 55000 | Right |
| `setval(.., false)` of the client's own, or a read of `pg_sequences` | 55000 | 55000 |
| That function, replaced by one that draws while the statement waits for a lock | 501, which is right | **91, an old ID** |

A proof is confirmed only behind its transaction, and by then the old ID may be stored. That is worse than an error, however rare.
The case's other half, an insert and a `DROP`, [failed in the same way](bugs/sequence-change-was-taken-for-a-draw.md).

Not built: rewriting each `setval` of the client's text to count itself. It could mend the case's first query, but not a function or `pg_sequences`.

## `wrong-prepared-select-misses-a-column-that-becomes-a-domain`

[true-columns.patch](true-columns.patch). Behind a Parse, and when a backend gets a copy, the node reads from `pg_attribute` the type and collation of each column that the description names. The case is then right.

| The statement returns | Directly | Today | With the patch |
|---|---|---|---|
| A column that becomes a domain, or gets another collation | 0A000 | No error | 0A000 |
| `coalesce`, `upper` or a subquery of such a column, for which a description names no table | 0A000 | No error | No error |
| A column that changed *before* the Parse, but after the snapshot of its `REPEATABLE READ` transaction | No error | No error | **0A000** |

A query sees the catalog by its snapshot, and the parser does not. Another backend could be asked, at the price of a second lease for a Parse, but expressions would still be missed.
To prepare, run and close a statement took 0.77 to 0.94 ms in place of 0.39 to 0.58 (three runs of 1,000, on a busy machine). Every client would pay that, so that a statement fails whose rows are right.

## `wrong-notification-does-not-name-its-sender`

[name-the-holder.patch](name-the-holder.patch). [The first attempt](imitation.md) had a race. Here a backend changes hands only once each shared listener has answered a Sync, so its notifications are surely its holder's. The case is then right.

| 16 senders, with 1,600 notifications | Today | With the patch |
|---|---|---|
| On the listener's node: those with the ID from the sender's login | 0 | 1,600 |
| On another node | 0 | 0 |

But the case's control then fails: a sender that tells others its `pg_backend_pid()` is no longer known by it. Directly one number serves for the login, for that function and for
`pg_stat_activity`. Through a node there are two, so either is wrong for some listener, and only the backend's is the same on every node.

With one listener, 32 clients ran `SELECT 2` 13,200 to 16,400 times a second in place of 18,700 to 20,400 (three runs of 2 s, on a busy machine).
That cost did not decide it: the wait could be limited to leases that may have notified.

## `wrong-statement-timestamp-is-later-than-now`

[begin-at-the-end.patch](begin-at-the-end.patch). On a replication connection, the node's `BEGIN` goes at the *end* of the client's Query. The server then keeps the implicit transaction open, and no error's position moves.

The two times were then equal. But `current_query()` ended in `;BEGIN`, and `SELECT 1 +` got `syntax error at or near ";"` in place of `at end of input`. The patch also shows the client the extra tag, which could be hidden.

The times are equal only if one message begins the transaction and runs the statement. That must be a Query, which commits unless its text says otherwise.
And the node needs the moment before the commit, to [tell a read from a skipped insert](durable-commits.md). So the choice is between the time, the text and a read that waits for the standby.
The later time is what every client of the extended protocol gets directly.

## What had been fixed unnoticed

The first case also said that a *built-in* setting is lost if a cast or a domain's check comes and goes. It is kept, on 15, 18 and 19, since [the check](the-check.md) counts reads of those catalogs.
`loss-built-in-setting-of-a-cast-or-check-that-comes-and-goes` now tests that. Only a custom setting is still lost.

## Further ways, judged on paper

None of these was built, and each case stays open.

| Case | Way | Why not |
|---|---|---|
| `hang-reads-of-a-hardened-role-wait-for-an-absent-standby` | While the standby is away, read the definitions as the node's own user | A revoke from `PUBLIC` shuts that user out too, so the case would pass only since its node is a superuser. A serving node would also begin to log in to its clients' databases as that user |
| The same, and `hang-dynamic-read-waits-for-an-absent-standby` | Have the server send each plan, by `debug_print_plan`, and look for a conflict clause | The code can turn that off, which would lose a row. The plans, with their values, would also go to the server's log |
| `wrong-default-that-comes-and-goes-stays-in-a-backend` | Hold a snapshot during each login, so that the deleted row's index entry can still be counted | Each login would need a second backend, and hold back the pruning of rows |

Reading the code for the first found [a loss](bugs/skip-behind-a-temporary-view.md), which is fixed.
