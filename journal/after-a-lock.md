# Coming back after a lock

## Problem

Two cases showed a hot row that stayed slow for good: [updates](bugs/hang-updates-of-a-hot-row-collapse-and-never-recover.md) and [upserts](bugs/hang-upserts-of-a-hot-key-wait-long-after-its-lock-has-gone.md).
A load with other triggers showed that it was the rule. With four nodes and commits of 10 ms, nearly every kind of write to a hot row was still behind 8 s after a lock of 2 s.
Twelve nodes needed no lock at all.

## The loops

| Lateness | Made more work, since | Now |
|---|---|---|
| A flush waits for a row, or for a core | Its shape was charged and rested, and each row then had a commit of its own | A statement by key is never charged for time. Nor is a function that has ever been quick, or a flush whose keys mostly repeat |
| A row has been blocked | It stayed among the retries: 64 to a commit, unfolded | Once a row has got past its lock, its like go back to their usual queue. Other retries go as one batch once the first 64 have committed |
| It finds no backend | It paused for up to 8 s, whatever became of the lock | That row also wakes its like, and four rows with other keys, each of which may wake four more |
| It finds one | Nine rows a node queued for a hot key with a commit each. Flushes timed out behind them, and their rows took the backends that came free | Two rows of a node wait for a hot key on backends, unless its clients have a `lock_timeout`, a function computes the key, or a unit locks other keys too. It was one in the runs below |
| Many flushes wait for one row | The server keeps no order among them, so some starved for 800 ms. That counted as a slow batch or a bad row, and batches fell to 8 rows or to 1 | They queue for an advisory lock on their hottest key. A statement that starves counts as a wait, and a wait for a turn not as work |
| Flushes wait for their turn | The lookout took them for sessions near a deadlock, so all others waited for 1 ms and failed | It overlooks them |
| Rows pile up behind one key | Its stripe was divided, so each node had two flushes in line | A batch of one key divides nothing |
| A queue is new | It took a commit for 3 ms at most, and gave up on other flushes' | It starts from the node's last two commits |
| Units share a hot row | They had no notion of hot keys, and each node sent many flushes | They have one flight at a time, like single rows |

Guards go by counts of rows and errors, and a suspension ends after 4 s, so they have no such loop. Suspects still make a shape rest, but only those that are bad or turned away.

## Options

- **Delete the charge for time.** Functions that take turns would then run one at a time however slow they are, where passing through uses all cores. Not built.
- **Tell a wait from work by a flush with a `lock_timeout` of 1 ms.** Exact, but it needs a rollback and a state of its own. The least time for a row needs neither, since waits only add. Not built.
- **Take the table's turn for hot keys,** which loose keys already do. That was built first. It also lines up nodes whose hot keys differ, and from within the line that cannot be seen, so it had to lapse after 10 s.
  Twelve nodes then fought again each time, and took 10 s to drain. A turn at the key lines up only those that would wait anyway, so it can last.
- **Wait longer than 550 ms for a turn.** The flush has its table's lock by then, and must end within the server's `deadlock_timeout`. Taking the turn first would hold it over a round trip. Not built.
  At first the wait grew with `flush-statement-timeout`. Under 25 s, a turn that a paused node held then cost 17 s a try, and rows got 53000. Now it is capped, and a flush goes without after two misses in a row, however far apart.

**Wrong guess:** that waking and the end of rests would do. They mostly served four nodes, but twelve still had a p99 of 4 to 16 s, with or without a lock.

## Measured

PostgreSQL 18, four nodes, 6,000 clients, 3,000 statements a second and commits of 10 ms, on six cores of a busy machine. A transaction holds the rows for 2 s.
The figures are the seconds from its end until all earlier rows had their answers. A run ended after 13 s. Each is one run, and three loads ran at a time.

| Load | Before | After |
|---|---|---|
| Upserts of one key | 8.7, 12.9 | 0.4; 3.1 at a load average over 100 |
| Updates of one key | over 13, twice | 0.6; 2.3 likewise |
| Calls that update ten keys | over 13, twice | 1.9; 7.8 likewise |
| Units that update one key | over 13, twice | 0.7 |
| Updates behind `ALTER TABLE` | over 13, twice | 1.7 |
| Updates through twelve nodes | over 13, twice | 1.2 |

Single runs of builds on the way, for what each step gave:

| Build | Updates, twelve nodes | Updates, ten keys | Units |
|---|---|---|---|
| Waking, one waiter, and no rest | 12.2 | 3.9 | not run |
| And the table's turn | 10.0 | 2.8 | over 13 |
| A turn at the key instead, the lookout and the stripes | 2.3 | not run | not run |
| And batches sized by the last flush | 1.3 | 1.2 | over 13 |
| And hot keys in units | not run | not run | 1.8 |

With the fourth of those, a lock of 12 s took 0.5 s, a frozen node that held the row 2.0, deletes of 100,000 keys 0.3, and ten keys of a partitioned table 1.0.

Saturated rates without a lock, in thousand rows a second, from three nodes and 1,000 clients. The builds took turns, and the load average was near 80, so only a large loss would show.

| Form | Before | After |
|---|---|---|
| `counter` | 44, 46, 41 | 48, 43, 36 |
| `increment` | 33, 33, 28 | 35, 35, 32 |
| `tallied` | 19.5, 17.6, 19.8; later 14.3, 14.3, 12.9, 14.6 | 15.3, 15.6, 12.8; later 10.3, 19.0, 13.6, 12.0 |

`tallied` may have lost something, and should be timed on a quiet machine.

## What is left

- Each node needs a commit of its own on a hot row. Where nodes times commit nears 550 ms, flushes miss their turns, and recovery takes 2 to 4 s.
- A row with no like, and no backend, still learns of its lock's end only at its next try, which [now comes soon](bugs/lone-blocked-row-paused-long-after-its-lock.md).
- A hot row whose trigger stamps it does not merge, and one whose updates mostly fail a check costs a rollback for each. Both are as slow as before.
- A paused node that holds a turn now delays the others by about 1.3 s before they go without, where it was 0.2 s.
