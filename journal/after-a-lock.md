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
| It finds one | Nine rows a node queued for a hot key with a commit each. Flushes timed out behind them, and their rows took the backends that came free | One row of a node waits for a hot key on a backend, unless its clients have a `lock_timeout` |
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

**Wrong guess:** that waking and the end of rests would do. They made both cases right, but twelve nodes still had a p99 of 4 to 16 s, with or without a lock.

## Measured

@TABLE@

## What is left

- Each node needs a commit of its own on a hot row. Where nodes times commit nears 550 ms, flushes miss their turns, and recovery takes 2 to 4 s.
- A row with no like, and no backend, still learns of its lock's end only at its next try.
- A hot row whose trigger stamps it does not merge, and one whose updates mostly fail a check costs a rollback for each. Both are as slow as before.
- A paused node that holds a turn now delays the others by about 1.3 s before they go without, where it was 0.2 s.
