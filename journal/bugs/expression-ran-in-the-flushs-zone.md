# An expression ran in the flush's time zone

Cases: `wrong-json-value-reads-a-local-time-as-utc`, `wrong-partition-takes-a-row-of-another-day`.

**How it showed.** A client in Tokyo got an instant stored that was nine hours late, and a row stored in the partition of another day.

**Cause.** A flush runs in UTC unless its plan shows that the zone matters. The vetting looked for known ways in which it could, and took everything else for harmless:
a kind of node that it had never heard of, a partition key above the table, or any stable function whose name began with `json`, `date` or `time`.

**Fix.** The lists now say what is understood, and all else passes through.

| List | Where |
|---|---|
| Kinds of node, each with what it does besides its calls | `catalog/node.go` |
| Stable functions, by their whole names; functions that no zone affects | `catalog/effect.go` |
| Columns of the catalogs that describe an insert, and the newest major version | `catalog/columns.txt`, `catalog/server.go` |

Going through what an insert can reach found more than the two cases:

- `JSON_OBJECT` and `JSON_ARRAY` write times, and a path's `datetime()` reads them.
- A partition's own foreign key, or one with a `PERIOD`, can compare a local time with an absolute one.
- `LANGUAGE internal` can call `timestamptz_date` immutable, and such a function's default argument is an expression that no call shows.
- `jsonb_populate_record` reads text as a type's input does, the word `now` included.
- Entering each row's zone is not enough for what the server computes once. A local time in an `IMMUTABLE` function's body is read when that is compiled, and a call of such a function
  on constants is folded for the whole statement. Both stored the first row's instant for the others, and now pass through.
- `uuidv7(interval)` adds days in the session's zone. This one was found by reading, and has no test, since the result is random.
- An index that is not unique, a partition key or a range type can have an operator class in PL/pgSQL.

The tables above a partition are now part of its version, since `ATTACH PARTITION` further up gives it a new key. Partition bounds need no vetting: the server stores them as constants.

**Cost.** Tables with XML syntax in a stored expression pass through, as does `JSON_VALUE` that returns a time, which could read `now`. A new sibling makes a partition's forms be planned again.
On PostgreSQL 20 nothing merges until the lists have been checked against it.
Reading a small table's facts takes 4.9 ms, and took 4.3 (the least of 150 runs in turn, on PostgreSQL 18). With `<> ALL` over the known columns it took 6.9, since the planner estimated each name.

**Tests.** test/merging/testdata/settings/reach.txt, 15 of whose 18 cases fail without the fix; cases/notices.txt and cases/version19.txt; `TestUnknownServerIsAnObstacle` and `TestVersionFollowsTheTablesAbove` in internal/merge/catalog.
