# Where merging gave wrong answers

The planner was written from a list of known differences between a merged insert and a lone one, and its first
version passed the benchmark's audit. A separately written differential suite, a generator and PostgreSQL's
regression suite then found these. Each is now a test.

| Wrong answer | The assumption behind it | Now |
|---|---|---|
| `DO NOTHING` lost rows whose key was `('now'::text)::timestamptz` | That anything time-dependent is a function call | A cast through text counts as shared time |
| Two rows became each other's parents | That a guard sees the value as stored; `numeric(3,0)` rounds | Guards cast to the column's full type |
| `1 = NULL` differed under `transform_null_equals` | That a NULL literal is a NULL parameter | Passes through |
| `cidr('192.168.1.2/30')` was stored, not refused | That a literal is a parameter; a type's name before a literal is a cast | Passes through |
| A bad literal failed at Bind, not at Parse | That Parse depends only on the lifted text | The server gets that Parse |
| `SET v = 10/$2` succeeded with no conflict | That SET runs only on conflict; alone it is folded first | A parameter may only stand alone or beside a column |
| An old domain default, or a renamed sequence, was used for a minute | That replanning each minute was enough for DDL that takes no table lock | The check holds a digest of those objects |
| The same at REPEATABLE READ | That the digest sees the present | Passes through |
| `lastval` was wrong for a partition, and for two columns on one sequence | That an identity belongs to its own table, and that the order of draws is free | Followed to the root; drawn first only if first |
| A notice from `to_tsvector` was dropped | That built-in functions are silent | Rows that could draw it run alone |
| Batch mates got 08007 | That a deferred check fails only with 23503 | Any failure of that check is a rollback |
| Rows for other partitions waited for a locked one | That reading the catalog takes no locks; printing a partition's bound does | Bounds are read apart, and may be missing |

Most came from one belief: that lifting a literal changes nothing that the server's description would not show.
The allow-list held up; the equivalences behind it did not. Where an exact rule was not cheap, the statement
now passes through.

## A later review

Reading the planner for what it assumes, and trying each doubt on 15 and 18, found these.

| Wrong answer | The assumption behind it | Now |
|---|---|---|
| Invalid `json` and other `bytea` bytes were stored after `CREATE CAST (text AS ..) WITHOUT FUNCTION` | That a cast from text is the type's input unless it has a function | Passes through |
| `SET state = 'done'` stored another value after `ALTER TYPE .. RENAME VALUE`, for good | That a literal left in the statement means the same at each flush | The check's digest has the labels, and the search configurations |
| On 16.4, rows got past row security after a role left a group, for good. 15.20 and 18.6 plan again by themselves | That the server prepares a flush again whenever its policies change | The check tests the memberships, and column rights where there are any |
| Two rows became each other's parents, by `char` against `varchar` or a user's `=` | That the guard's `=` is the key's | Like types only, and the built-in operator |
| `DO UPDATE .. WHERE t.at < excluded.at` dropped a write | That the shared `now()` matters only in keys | Such a skip is replayed |
| `DO NOTHING` lost rows to an index on `(t.*)`, to `[n\ow,)` and to `timestamptz($1::text)` | That an index names its columns, and that a word is spelt plainly | All count as shared time |
| `SET k = excluded.k` cascaded into another table's triggers | That equal keys have equal bytes | Only for types where they do |
| A domain that reads the table let in too many rows | That only columns and the statement name domains | Casts, constants and composites are followed |
| A user's implicit cast ran between two built-in calls | That every type in a statement is a column's, a parameter's or named | Any such cast counts |
| Notices about stop words were dropped | That only a parameter becomes a `tsquery` | Passes through |
| `SET b = coalesce($2, t.b)` and `t.b + $2` succeeded with a value too large for `b` | That nothing is folded beside a column; the conversion is | Passes through |
| `{5}` for a domain over `interval year[]` lost its years; `0e-20000` was stored as a float | That the earlier rules for intervals and negative zero were complete | Passes through; is replayed |

These were left, since direct clients can see the same:

- Alone, `nextval('s') + $1` with a NULL draws nothing under a custom plan and draws under a generic one. Merged, it always draws.
- `SET` and `RETURNING` can compare a stored time with the shared `now()`. A commit for each repeat of a key would end that, and with it the gain on hot keys.
- Ranges from `now()` to `clock_timestamp()` overlap within a batch, as those of concurrent clients do.

## COPY and large rows

| Fault | The assumption behind it | Now |
|---|---|---|
| A COPY stored IDs from before a `setval` made under the table's lock | That it does not matter whether the IDs or the lock come first | An empty `INSERT` is bound first, which costs the server up to about 4 µs |
| In the first form of that fix, a table with a default such as `1 / 0` got no COPY | That `WHERE false` spares the defaults; they are folded all the same | It names the COPY's columns |
| Each idle client kept its last returned row, 1 MB for a row of 1 MB | That dropping the row's buffer freed it; the result still pointed there | The result lets go too |

Most differential cases have too few rows for a COPY, and too small ones for the line of large rows. So we ran them, the DDL cases and the
generator against throw-away builds with `minCopyRows` at 1 (with and without `RETURNING`) and with `largeRow` at 0. Neither gave a wrong answer
on 15 or 18. Nor did 200 clients on two nodes, with rows of up to 2 MB, bad rows, upserts, cancels, locks and DDL. The suite keeps the cases in
which a type's receive function could differ from a cast, with enough rows for a COPY.
