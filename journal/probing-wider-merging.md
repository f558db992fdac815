# Probing the wider merging

Triggers, calls, look-ups, writes by key and a wider `COPY` arrived together. A model that had written none of that code read it
for its assumptions, and built schemas that break them.

## The method

Each case ran on two servers. One got the requests directly, one by one. The other got them through a paused node, so that they left
in one flush, and the metrics showed whether they had merged. Replies, error fields, notices, descriptions, `lastval()`, notifications and all tables were compared.
Many cases passed through, which tests only the refusal.

| Subject | Tried | PostgreSQL |
|---|---|---|
| Triggers and functions: clock, zone, settings, sequences, notifications, raised errors, migrations | About 285 cases | 18; parts on 15 and 19 |
| `COPY` of new keys, and `RETURNING` from the node | 97 cases; runs of 13,000 rows with bad and repeated ones | 15, 18; the runs on 15 and 19 |
| Values: 56 column types, with mutated texts | Over 33,000 merged rows | 18; 15 of the types on 15 |
| Calls | 116 cases | 18; most on 15 |
| Look-ups | About 80 cases | 15, 18; most on 19 |
| `UPDATE` and `DELETE` | About 150 cases | 18, and each also on 15 or 19 |
| All of those on two nodes, with a migration every 0.4 s | Runs of 8 to 20 s, audited | 15, 18; 19 before writes by key merged |
| A first use that hides DDL from [the check](the-check.md) | 15 kinds of DDL, at three moments | 15, 18, 19 |
| Upstreams: roles, aliases, consoles, reloads, an upgrade | Three clusters, and a standby | 18 |

The clients were a raw one, and psycopg for logins. No fault was injected.

## What it found

| Find | The assumption | Now |
|---|---|---|
| `advise`, as a superuser, ran an operator of the application's role, which drew from a sequence | That `SET ROLE` confines a study | It tries only its own role's statements |
| A trigger rounded the row's time into a key or a condition, and 13 of 30 writes were kept | That the time goes only where the statement puts it | It is followed through `NEW` |
| A default or trigger gave the word `now` to an `IMMUTABLE` function, and a batch had one time | That the word comes only from clients | It passes through |
| `INSERT .. SELECT` found two rows by a `bigint` key and a float. They were committed, and the client got 08007 | That `=` is always the index's | The value must have the key's type |
| One row was updated by two keys, or two spellings of one, and both versions got one shared time | That a key's hash names a row | Such shapes flush apart, or pass through |
| A reload moved a section to a new host, and kept its old database names | That `upstream` can change by itself | The reload is refused |
| A look-up that found nothing gave `INSERT 0 0` for a constant that is too long, in place of 22001 | That a test without a column always runs. The planner drops it with the scan | That test is a statement of its own |

## Differences that were left

- `SET at = clock_timestamp() WHERE at < now()` lets one client of a batch through. Direct clients that start together can meet the same.
- After some DDL, such as `ALTER DOMAIN .. SET DEFAULT` or a new overload, a direct connection goes on with its old plan. Through the node the new definition counted at once, as on a new connection.
- Rows that are replayed or pass through after a pause race each other, so their IDs come in another order.

A wrong guess: that pausing every 40 ms would make large batches under a live load. Rows waited for up to 10 s, since a pause closes the backends and the gaps were too short for a study.

## The changed tests

Each changed test was read beside its old form, and none had become weaker. The doubt was about the cases of DDL that now expect a merge, since an outdated plan
would merge too. Each has a notice, a diverted row or a value by which that plan would show. That was read, and not tried with a broken build.
