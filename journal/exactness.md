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
