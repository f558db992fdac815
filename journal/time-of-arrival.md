# Times that decide a conflict

## The problem

A write's `now()` was the start of the transaction that stored it. Writes that had waited together in a node, for a pause, a lock or a
backend, therefore got one time, though their clients had sent them apart. Under a key with a rounded time `DO NOTHING` skipped all but one.
Under `WHERE state.at < EXCLUDED.at` an older write could win. No client got an error.

The first remedy was a distance: rows with the same rest of the key started a grain apart. It took 830 lines, with an analysis of what
triggers assign. It worked on one node only, and nine cases still lost rows. After a pause of 6 s, rows of a new statement under a key in
milliseconds went seconds apart, and most got 53000.

## Options

| Option | Result |
|---|---|
| Keep the distance, and patch it | Each patch had brought new cases. It cannot see other nodes |
| Delete it, and state a limit | Eleven fixed cases lose rows again |
| Give every row its time of arrival | A reader that polls by time misses the rows of each stall, on all tables |
| Give it only where the time may decide a conflict | Chosen, with three additions below |

At first the time was the flush's `now()` less the row's age in the node. That adds each flush's own delay on its way to the server. On a busy machine
it made 2 of 150 rows meet that had come 5 ms apart, and a flush to a stopped server left a device stale. So such a flush now reads the server's
clock in a round trip of its own, and all flushes convert by the smallest offset that any has found. No wall clock of the node's is stored.

### Blocked rows

A blocked row went to its session, where it would get a later time and win. A first trial kept it in the node, and tried it again in
flushes. It then had no place in the lock's queue: jobs that took turns starved it, and timeouts came late.

To let the session run the plan's statement would have needed the table's check, the binding and the replies of a flush there too.
So the row gets a flush of its own instead, on the share of the backends that blocked rows have, and with its client's timeouts. The price is
that a timeout's error is the node's, without the server's context line.

### A stamp beside a guard

In that trial `SET at = now()` without a guard kept its flush's time, and so beat a newer guarded write after a pause. Giving all stamps
their arrival would harm the commonest use of `updated_at`, which is polling. Instead a node notes which columns a statement has compared,
and plans the table's other statements again. What is left is a guard that this node has not yet planned. A direct client behind a held link loses in the same way.

### What cannot be set back

That is a transaction, anything else that passes through, and `clock_timestamp()` in a trigger. We first believed that no pool can help
a transaction. It cannot make one right, but it knows how long it has held it, and can refuse it before it runs.

- To turn a skip into an error afterwards was dropped. `BEGIN; INSERT; COMMIT` in one query has committed by then, and the late row may have taken the key of a punctual one.
- To refuse each write that was held for some milliseconds was dropped too. With more clients than backends all are, and equal delays harm nobody.
- Chosen: refuse one that was held for a second, or that would start too near a rival with the same rest of the key, or behind a newer one. Only a statement that could lose a write in silence is looked at, and only after a hold of over 10 ms.
- "Too near" was first a difference of 10 ms between the two holds, and then a gap of 10 ms between the starts. Both let up to 11 of 200 transactions be skipped on a machine with a load of 180, where a new backend
  takes far longer over its first statement. With a gap as long as the hold, up to 100 ms, three runs lost 0, 2 and 3, and direct clients 1, 0 and 0.

## Measured

100 clients write once each, 25 ms apart, during a fault. The node has 24 backends. PostgreSQL 18, single runs on a busy machine.
A figure is rows that were skipped under a key of 10 ms, or for the guard, devices of 20 that end with an old state. Refusals with 40001 are in brackets.
For a pause, the direct clients' link is held.

| Write | Fault | Direct | The distance | Now |
|---|---|---|---|---|
| Insert under the key | Table locked | 0 | 0 | 0 |
| | Standby stalls | 0 | 0 | 0 |
| | Pause | 95 | 0 | 0 |
| | Server stopped | 96 | 0 | 0 |
| Guarded upsert | Table locked | 0 | 10 | 0 |
| | Standby stalls | 0 | 13 | 0 |
| | Pause | 12 | 0 | 0 |
| | Server stopped | 18 | 0 | 0 |
| The insert in a transaction | Table locked | 0 | 73 | 2 (82) |
| | Standby stalls | 0 | 71 | 0 (82) |
| | Pause | 95 | 86 | 0 (99) |
| A trigger puts `clock_timestamp()` in the key | Table locked | 95 | 7 | 9 (84) |
| | Standby stalls | 0 | 0 | 0 (87) |
| | Pause | 91 | 0 | 0 (99) |
| `INSERT .. SELECT` under the key | Standby stalls | 0 | 77 | 31 (50) |

- Two transactions were still skipped. A hold of up to 10 ms is not looked at, and that is the key's whole grain here.
- The trigger's rows are the loss against the distance: on one node it stored them, and now their clients must send them again. Five fixed cases
  and one Go test now accept a refusal, and require that the row is then stored exactly once, or not at all if it is not sent again.

With no fault, 150 clients of pgbench wrote through 16 backends for 4 s. These are single runs on four busy cores, in writes a second, with the share that got 40001.

| Write | The distance | Now |
|---|---|---|
| Insert under a key of 1 ms, 100,000 devices | 21,200 | 22,100 |
| Guarded upsert, 100,000 devices | 21,400 | 20,900 |
| Guarded upsert, 20 devices | 17,400 | 19,700 |
| The insert in a transaction | 3,000 | 3,500 (0.09%) |
| The upsert in a transaction, 100,000 devices | 2,900 | 3,200 |
| The same, 20 devices | 3,000 | 2,700 (0.02%) |

So a pool that is always full refuses a few transactions that write one key at the same time, though most of them would not have met.

## What a second model found

A model that did not write the change sent 40 new forms through a pause, and 26 statements under ten new casts. It also had 24 clients on two nodes check
the order of their own times through a pause and two locks. The casts and the order were right. These were not:

| Found | Now |
|---|---|
| A row's arrival counted a scrub that had kept its client from being read. That dated it ahead of its sending, and the newest write was skipped | It is when the node reads the row |
| Writes in functions, triggers, views, `DO`, `EXECUTE` and `MERGE`, and a new form behind a lock, were skipped | Refused; see below |
| A `BEGIN` that the node answered in a pause did not count as held | It does from a second on |
| `SET used = now() WHERE used IS NULL AND expires > now()` got a needless 40001. So did keys by the day, the month or five minutes | A guard must test that its column is below the time, and such keys do not count |

### Writes that the planner cannot read

| Option | Result |
|---|---|
| Refuse each held call that may skip an insert | Ordinary transactions would fail at each pause, for a key that few have |
| Plan an insert of defaults for each table that is reached | It waits for the table's lock, needs the client's rights, and sees neither values nor guards |
| Follow the clock by names, through the texts and keys that the verdict rests on | Chosen. It takes no lock and no round trip, and runs only after a hold |

The proof's definitions gained each table's unique keys for that. A value that cannot be followed may be any name's, and a target that is not known any table.

Such a write has no known rivals. A refusal only after a second would leave all that came in a stall's last second. One after 100 ms would refuse every such
call under a pool that is always full. So below a second a write is refused only if its hold differs by 100 ms from the longest among those of its statement that have just started.

100 clients call a function that inserts under a key of 10 ms, as above. Single runs at a load of 100:

| Fault | Direct | Before | Now |
|---|---|---|---|
| Standby stalls | 0 | 78 | 6 (79) |
| Pause, or the link is held | 91 | 79 | 4 (94) |

With no fault, 150 clients of that function on 16 backends got 40001 for 0.19% of their calls, and 900 clients for none.

### The changed tests

The same model read each test that the change had altered or dropped.

| Test | Verdict |
|---|---|
| The seven unit tests of the distance | Rightly dropped with their code. No client could see what they checked |
| The table of grains | As strict. The spellings of a unit had lost their test, which is back |
| Six scripts and one Go test that accept 40001 for a trigger's running clock | Weaker in service, and as strict about loss. They pause the node, and a direct client behind a held link loses those rows. The scripts' retry must succeed |
| Transactions under a stalled standby | Its bound is the same, but a node that refused everything passed. Now some must be stored, and its control allows no refusal. A direct client gets none here: that is the price of sharing backends |
| A skip under a coarse guard is the answer | Right, since the row has its own time |
| Two cases that first make a plan | As strict about batch mates. Without a plan either order is one that a direct client could get behind a lock |

## Brief holds, and code that cannot be read

Two losses were left. Five calls 15 ms apart in a pause of 75 ms started together, and 3 were skipped. So were 3 of 4 calls of a function that executes a text from a table.
We had kept both because a direct client loses as many behind a stalled link. But under a stalled standby it loses none, and a refusal was possible.

| Option | Result |
|---|---|
| Refuse each such write that has waited 10 ms | In a pool that is always full all have, and so has each retry |
| Let such writes jump the pool's queue | Not built. A transaction's write is not known when it asks for its backend |
| Refuse after a gap of a fixed length in which no backend came free | Commits that share a slow disk free all backends in steps, so a short gap is constant, and a long one misses the case |
| Refuse after a pause, or a gap of over twice the longest recent one | Chosen. A wait for a login is no gap, or a lone client's first write would fail. Only a gap that recurs becomes usual |
| Also compare each hold with that of the statement's last write, within 10 ms | Chosen, since stalls that recur had become usual, and 29 of 100 rows were still lost. We first compared with the last write that was *let start*: one step in a full pool then refused all for 100 ms |
| Refuse all unreadable code after such a hold | Each pause would fail every call in another language |
| Refuse it if the database has a unique key with a time and no ID, or its text has an update that compares and a clock | Chosen. One query after the hold serves all who were held |

Five clients call a function 15 ms apart, under a key of 10 ms, through 16 backends. Rows that were skipped, with refusals in brackets. Single runs on four busy cores:

| Beside them | Calls | Direct | Before | Now |
|---|---|---|---|---|
| 40 writers, and the standby stalls for 75 ms | 50 | 0 | 28 | 0 (41) |
| 80 clients that sleep 5 ms, so the pool is always full | 200 | 0 | 0 | 0 |
| 80 clients that keep the server's cores busy | 200 | 3 | 2 | 2 (7) |

The price falls on statements that could lose a write. pgbench called that function for 100,000 devices, on cores that other work kept stalling. In two runs each, 20 clients got 40001 for 0.1 to 0.2% of their calls,
and none before. 150 clients got it for 14 and 20%, and for 6 and 10% before. With 900 the noise hid any difference.

`max-hold` scales all of these limits, so that a test on a busy machine gets no refusal by chance. At first a pause refused whatever that was set to, which failed the differential tests: they gather their batches by a pause.

### What no refusal of ours reaches

- A wait of up to 10 ms, or one in a queue that moves evenly. The table's last row is the equal fault: a busy server shifts direct clients' times as much, and they lose as many.
- A guard that a function in C runs, or any code of a role to which the catalog is closed. Such a client owns a backend from its first call, so after that only a pause holds it.
  Its equal is a held link: in three runs, direct clients behind one left 3, 2 and 3 of 8 devices stale, and the node 6, 4 and 2.

### A guard in SQL that is made at run time

A function that executes a text from a table was on that list too. But a refusal was possible, and a first call can be held by a stalled standby, where a direct client loses nothing.

| Option | Result |
|---|---|
| Start such calls in their order of arrival, with times apart | Judged on paper. It orders one node's calls, and the newer write may have gone through another |
| Refuse them only if some table has a column for a time | Judged on paper. Nearly every database has one, and a guard can use a number |
| **Refuse held code that could not be read and has a word by which its language runs a text** | Chosen. So is a call of `query_to_xml`, `dblink` and their like, and all code in a language that is not known |

Dynamic SQL that the proof can follow is judged by its texts, as before. So a pause now fails only calls whose clients own a backend anyway.

## Found by CI and by timing

- **A needless refusal.** `NEW.k` was taken for the column `k` of any table that the trigger wrote, so a time in a log's row seemed to reach another table's key. It showed in one generated seed, when the machine held a write.
  `NEW` and `EXCLUDED` now stand only for writes that have such a row. We then ran the generated tests and the cases on a build in which every write counts as held for 2 s. It refused 11 of 60 mixtures and one case;
  the two that we read have a real guard or a key made of the time.
- **Silent losses.** A key of `date_trunc('day', at)` and `at::time(0)` passed for coarse, and no plan judges an exclusion constraint. Each is now refused when held (`loss-late-transaction-under-a-split-time-or-an-exclusion`).
  A third was a domain's own default, which the proof did not follow. No second reader has tried to break these mends.
- `TestLateWriteIsRefusedWhereItsTimeDecides` now sends its `BEGIN` within the pause, since a pause waits for an earlier one. A model that did not write that agrees: the verdicts are the same.
- **Not explained:** `TestUpsertsOfAKeySeeEachOthersTimesAsOlder` once counted 20 hits of 21, on a starved machine and before times of arrival. 80 runs did not repeat it. Two transactions that passed through may have begun in one microsecond.
