# A review of the code's design

The first `merge`, `flush` and `plan` were written fast. This review read them, and most of the other
packages, asking whether a row's path can be followed from file to file.

## Found and changed

| Found | Change |
|---|---|
| `merge`'s client, shape, flight and report files each held three or four subjects | One step a file, listed in order in the package comment. `flush` and `plan` were split likewise |
| A waiter said "go on" with the outcome `Pass`, which elsewhere means "does not merge" | It returns nil, or one of five shared results |
| A shape's guards were four atomics, changed from two files | A type, `guardState` |
| A flush by `COPY` was `Bulk` in one package and `Copy` in the next. "Hot" meant keys and forms, and `wake` a timer and a client | One name for each |
| SQLSTATE classes, type kinds and the words of an array's header were bare strings and indexes | Named |
| The test for a server's refusal, one list of error classes and the reading of a session's dialect each stood twice or more | `wire.Refusal`, `wire.HasCode`, `flush.BlamesStatement`, `sqltext.DialectOf` |
| Dozens of conditions began with an unrelated side effect, as in `if f.failed = true; ..` | Two lines each |
| Four packages repeat their settings' defaults in a `DefaultConfig` that only tests call | A test holds them equal to the tags |

## A bug that a comment gave away

`Job` said that a `COPY` ignores `CheckFirst`. The encoder did, but the matcher of replies did not, so such
a flush committed and was reported as uncertain. What a job sends was decided in one file and counted again
in another. The count is now `Job.setUpStatements`, which still has to agree with `encode` by inspection.

Reading found no other bug, though there were seven more in the same files. Tests against real servers found
those, so a tidy reading is no substitute for them:

- a `COPY` skipped the domain of an omitted column, and answered `RETURNING old.id` with the new ID;
- rows that a prelude had kept out of an uncertain `COPY` were called uncertain too;
- a guard whose statement fails was counted as a remedy, so its batch was sent until it timed out;
- a new trigger that changed the row count made a batch uncertain, although its check rolled it back;
- a role that lost `BYPASSRLS` kept merging under a policy that had not been vetted;
- the cache counts forms, so long literals in `SET` could fill memory. A form's text is now bounded.

## Cost

`testing.AllocsPerRun` around `Client.Insert`, with one client and so one row in each flush, gave one
allocation before and after the files were split, both for a simple query and for a prepared statement.
The compiler's list of variables moved to the heap in `merge` and `flush` was the same too.

## Left

- Four loops read a backend's replies up to ReadyForQuery or an error: in `backend`, in `notify`, and two in
  `flush`. They differ in what ends them and in what a failure means, and one loop would need a flag for each.
- `Engine.spawn` uses a read lock as a wait group, because a task may start after `Close` has begun.
- `plan` recognises a few expressions by regular expressions over canonical SQL. A syntax tree would be
  clearer, and `RETURNING old.id` shows the risk.
- `plan` and `catalog` have no unit tests. Their output means something only to a server, and
  `test/merging` compares it with one.
- `session`, `pool`, `auth` and `backend` were read in part and not changed by this review.
