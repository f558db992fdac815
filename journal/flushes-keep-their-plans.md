# Flushes keep their plans

**Problem.** A flush backend dropped all its plans each second, and at each client's first row that ran a function ([why](bugs/flush-kept-plans-from-before-a-revoke.md)).
It then planned and stamped all of its tables again. With nine triggers among 36 tables that was half of the flushes' CPU.

**The rule.** A new session's plan is always a right one. A kept plan may stand in for it if a check behind the rows shows that nothing which it holds has changed.

| What a plan holds, by the server's source | Covered by |
|---|---|
| Functions, operators, types and relations, and their namesakes | Their rows' `xmin`, by name |
| Labels | The rows of every enum inside a type that the functions use |
| Rights to schemas and folded functions, and which policies apply | [Each acting role's groups and attributes](bugs/flush-plan-outlived-a-change-of-its-roles.md) |
| The types of `NEW` and `OLD` | The table's version |
| Literals under a zone or style | A backend's settings: rows whose functions may hold one share a flush only with their own zone and styles |
| A collation, a name in a string, a view's owner, the result of an `IMMUTABLE` function | Nothing. Such a function is [planned for each flush](no-plan-outlives-a-change.md) |
| The right to a built-in function that no text names, as one that a cast folds | [A look for any change to a function](bugs/flush-plan-outlived-the-right-to-a-cast.md) |

| Option | Verdict |
|---|---|
| Drop once a minute, and trust the check as it was | The first trial. It read past row security on 16 and 17. The old rule did so too, for a second |
| Keep the rule, but compare a digest of the whole catalog in place of each drop | Judged on paper. New clients come with nearly every flush of a start, and the digest grows with the roles |
| A digest of roles for each table, and nothing more | Wrong. Grant `BYPASSRLS`, let a new table plan a shared function, and revoke it: the first table's digest holds again. `TestFlushKeepsNoPlanFromWhileItsRoleHadARight` |
| That, and a drop whenever a table is new to a backend | Right, but a start costs a drop for each table and backend |
| **That, and a new table joins only while the checks of those before it pass** | Chosen. It costs one round trip, and no plan. [Later](tenants-with-code.md) only of those whose plans it could meet |

A rule that let most functions serve all zones was built and taken out. It listed what *can* hold a zone, and such lists have failed here before. This one did too: a second reader found that PostgreSQL 18 folds `timestamptz '..+00' AT TIME ZONE 'IST'` under the session's zone,
and that syntax is no call. With that on the list 72 other bodies held, but the next miss would again store a wrong value in silence. A list of what *cannot* seemed to need the type of each constant, and [came later](triggers-for-all-zones.md).

**Gains.** `carpoolbench run --form application --seed 3`, 1,000 clients, one node, PostgreSQL 18, all on four cores of a busy machine. The figure is the flush backends' CPU for a merged row, over 6 s, in one run of each.

| Change | Before | After |
|---|---|---|
| Plans are kept (one zone) | 336 µs | 162 µs |
| Most triggers' rows share a flush with all zones and habits (four zones). Only the part for habits stays | 511 µs | 425 µs |

The second first gained little, since `upper` has an overload for ranges, and so counted as making a time. Three queues of 1.5 rows a flush showed that. With it mended, and with reads merged meanwhile, the figure was 150 µs.
