# An index kept its first writer's time zone

Case: `leak-index-keeps-the-first-writers-zone`. It follows [the same fault in a domain's check](../triggers-for-all-zones.md#what-a-test-of-31-bodies-found).

**Cause.** A backend computes the constant parts of a domain's check, an index's expression or predicate, and a partition key once. Dropping plans does not drop them.
Some built-in functions are called immutable and yet read a setting. So each later client got the first one's constant, where a connection of its own computes its own.

**What was tried.** Seven constants in eleven places, by merged rows, blocks and reads, against direct connections on PostgreSQL 18. The clients used `SET`.

| Place | Differed |
|---|---|
| Index expression, predicate, partition key above or at the table | Yes, also where only a read or a foreign key's test had opened the table |
| Domain's check | Yes. The earlier fix made such writes pass through, and its test gave the zone at login, which parts the backends anyway |
| Stored and virtual columns, defaults, checks | No: they are computed for each statement or plan |
| Partition bounds | No: they are stored as values |

The constants were `age()`, `AT TIME ZONE` with an abbreviation (by the zone, and by `timezone_abbreviations`), and the text of a float and of a `bytea`. A JSON path's `time_tz()` and `quote_ident()` were added to the case afterwards.

**Fix.** One function, `catalog.FoldsSetting`, reads a stored tree for both paths, in place of two rules that knew only domains. Such a write does not merge, nor does one of the table's children.
A backend that has opened the table then serves only clients with the same settings, as it did already for a SQL function with a time in an index.

We first thought of listing the functions. It goes by types instead: any constant computed from a `timestamptz`, `timetz`, JSON path or XML, or printed from more than a plain number or text.
A column hides nothing if the planner can drop it, as from `coalesce('a', col)`. `col AT TIME ZONE 'UTC'`, a comparison with a constant time, and `to_timestamp(0)` still merge.

A second reader tried 30 more expressions, and found four ways past it: an output function called by name, a column that an inlined function or a field of a row drops, and an argument's default. Those are in the case now.

**Not covered.** A SQL function whose body is a string, and is inlined, counts only if it has a string that may be a time. One that prints a constant float would be missed. Such a function is not immutable, and its index is wrong for direct clients too.
