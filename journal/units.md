# Units: a few rows or statements as one

A second row in `VALUES`, or a second statement under a Sync, ended the gain. That is what drivers' batches and ORMs' bulk inserts send.

| Option | Verdict |
|---|---|
| Send the client's own statement into a shared transaction | Exact but for `now()`. Each count of rows is a form, with a study and a plan of its own, and nothing shares a `COPY`. Not built |
| **Cut the request into single rows, and keep them together** | Any count uses the single row's plan, guards and encodings. Needs a proof that the cut cannot show |
| Units in the same flushes as single rows | Guards that act inside a statement would store half a unit, and rows are sorted by key. Units have queues of their own, and a single row pays a few tests for nil |

A unit that may be bad is replayed by its session, so no code has to know which of its statements would have failed, or with what replies ahead of that.

## Where a cut would show

| In one statement | Rule |
|---|---|
| An upsert with a key twice fails with 21000 | Keys must be equal only if their bytes are, and differ. Not a NULL, nor a text that the node has not read |
| A statement's trigger fires once, and a transition table has all rows; `AFTER` triggers follow the last row | No such trigger; functions act either before or after. Draws are put in that order for `lastval()` |
| Listed values are computed before other defaults | Only one column may draw |
| All look-ups have one snapshot | None |
| A parameter has one type, and all rows one length | A parameter belongs to one row, or to what follows them; the lengths are compared |

Each statement of a batch has its own `statement_timestamp()`, so only the first may read it.

## Which rows may change places

Sent in order, an order and its two lines are three small statements. So like units are gathered by shape, if their tables share no sequence, run no function
and read no clock but `now()`. A child could then find its parent in a later unit, and two units could supply each other's, which no serial order allows.
So a child must have the very key of an earlier row of its own unit. Updates are sorted by key as well, if they draw nothing and set no key.
Other flushes of upserts can deadlock. After a wait in vain, their units take turns for half a second.

pgbench, one run of 2 s each on a shared machine: PostgreSQL 18 on 4 cores, one node, 500 clients, no bad rows. Direct is 64 clients for 1 s, and varied up to twofold with the disk. Thousands of units a second:

| Unit | Direct | At first | With parents proved, and turns of 0.5 s in place of 2 |
|---|---|---|---|
| A parent and two children | 11 to 19 | 34 | 79 |
| A child, and an update of its parent | 14 | 49 | 64 |
| The same, among 3,000 parents | 15 to 22 | 30 | 64 |
| Three upserts that draw IDs, among 300,000 keys | 11 to 13 | 20 | 17 |
| The same with `DO NOTHING` | 18 to 29 | 38 | 36 |
| Three updates; the same among 90 keys | 12; 5 | 45; 26 | not run |
| 16 rows | 8 | 38 | not run |

Upserts that draw IDs gain least where their keys meet often. Sorting them would put a statement's IDs out of order, on which some ORMs rely.

## Measurements

Commit e956a16 on a quiet 32-core machine: PostgreSQL 18 on 8 cores, 3 nodes, 4,000 clients, 1% bad statements. Three runs each of
`carpoolbench run --form F --no-bulk --direct 32,64,128 --step 1500ms --warm-up 3s --duration 3s`; `dequeue` had `--queue 2400000`, 64 and 128 direct connections, and 2 s.
Every audit was clean. The target was 2.5 times the best direct rate.

| Form | Direct, thousands/s | Merged | Times direct | Server µs, direct | Merged |
|---|---|---|---|---|---|
| `three-rows` | 16 to 18 | 84 to 88 | 5.03, 5.18, 4.85 | 315 to 332 | 76 to 80 |
| `outbox` | 21 to 22 | 123 to 147 | 6.35, 5.95, 6.82 | 253 to 291 | 43 to 47 |
| `with` | 23 to 24 | 57 to 70 | 2.50, 2.96, 2.94 | 261 to 270 | 83 to 102 |
| `dequeue` | 32 to 35 | 172 to 182 | 5.23, 5.43, 4.90 | 168 to 184 | 37 to 39 |

## `WITH`

Its queries are ordinary look-ups, and stay in the row's own statement. A `FROM` that lists only their names has at most one row.

## Wrong guesses

- pgJDBC commits each statement of a batch by itself if whole rows are returned as generated keys. Those merge as single rows.
- The guard for parents runs before any row is written, so it would turn away each unit that brings its own parent. Such rows are exempt.
- A model that probed the first version found three wrong results. Updates were sorted past a partial unique index, whose condition is not among a key's columns.
  A row's trigger can have a transition table too. And a default operator class was taken to be that of the column's own type, but the one for `char` serves `varchar` as well.
