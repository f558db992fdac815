# Why transactions had become slower

## The problem

Short transactions and TPC-B ran [10 to 20% slower](against-the-release.md#with-bookmarks-solo-rows-and-one-statement-for-a-table) than in `66b5a6c3`. We suspected the bookmark in each check. **That was wrong:** without a standby none is read.

| For each transaction, `66b5a6c3` against `13545dbe` | Found |
|---|---|
| Statements, by `pg_stat_statements` | The same, with a shorter check |
| System calls of the node; backends in use | The same: two receives for each send; 26 |
| The server's µs for the insert, in three turns | 323, 320, 396 against 323, 307, 357 |
| **The node's µs for the insert** | 219, 229, 264 against 256, 255, 271 |
| **The same for TPC-B** | 512, 515, 575 against 575, 589, 666 |

That is a quiet machine, with 8 cores for PostgreSQL 18, 4 for the node, 1,000 clients and 32 backends. A profile gave the cause: judging [late writes](time-of-arrival.md) was 15% of the node in TPC-B, and 5% for the insert.
It is meant for stalls. But behind a queue for backends every transaction has waited for over 10 ms, so each write was split, lifted and looked up, and often read once more for its times.

A write can be lost so only if it may meet a key without an error, or orders two values. One pass over its bytes, and over the code that it reaches, now looks for the words and signs that those need. The judgement itself is unchanged.

| Thousand a second, in those turns | `66b5a6c3` | Before | After | PgBouncer 1.18 |
|---|---|---|---|---|
| The insert | 14.5, 14.1, 11.5 | 13.1, 13.4, 12.0 | 13.4, 13.8, 12.7 | 19.9, 20.2, 17.0 |
| TPC-B | 6.0, 6.1, 5.4 | 5.6, 5.6, 4.7 | 5.9, 5.8, 5.3 | 7.8, 7.6, 7.0 |
| The insert, later, on a busy host | 11.0, 12.9, 15.9 | | 12.0, 14.2, 10.8 | 10.7, 19.1, 20.4 |
| TPC-B, likewise | 5.1, 5.1, 6.5 | | 5.2, 6.4, 5.3 | 3.2, 7.4, 7.7 |

So most of the loss is back. The node still spends up to a tenth more than in the release, and the server less. In the later turns the main job with 5% transactions ran at 0.64, 0.54 and 0.66 of its usual rate, for 1.5 s each.

## Where the node's time goes

The insert on that machine, after the change. A request's time is nearly all its wait for a backend, and the node's cores are about 85% busy.

| µs for a transaction | Node | `66b5a6c3` | PgBouncer 1.18 |
|---|---|---|---|
| In all; the shares are from one profile each | 250 | 225 | 148 |
| Sends: five, five and six | 105 | 104 | 99 |
| Of that, waking the reader's core | 58 | 59 | 51 |
| Receives, polling, and the rest of the kernel | 28 | 29 | 39 |
| **Outside the kernel** | 117 | 92 | 10 |

**The limit** is the kernel's 133 µs, or 30,000 a second on four cores. For 0.9 of PgBouncer our own part would have to halve. No function of ours has 1% of it, and no package gained more than 2% since the release.
The pool with its hand-over is 6%, Go's scheduler 4%, classifying 3.5%, clocks 2%, allocations 1%, and waits for locks 0.2%. It is a long path of small steps, run cold after each of six waits.
With 39 backends, so that 32 serve, the rate was 14.6, 14.2 and 13.6 thousand against 13.4, 13.8 and 12.7. Without affinity and the limit on busy backends it was 14.0, 12.9 and 12.3.

The gateway's profile has the same shape: sends 32%, receives 9%, and nothing of ours over 5%. In the ORM, sends are 35% and all system calls 45%, so its limit is about twice our rate. A third of that node goes to leases, for the sixth of the requests that write.

## Designs

| | Design | Verdict |
|---|---|---|
| A | Look for the words first, as above | Chosen |
| B | The check goes ahead of a prepared `COMMIT`, which spares the server a transaction and a parse ([patch](check-ahead-of-commit.patch)) | Lost. Its failure would be the client's, and it sees neither deferred triggers nor a bookmark |
| C | An unnamed write in a block uses the backend's kept copy of its text ([patch](kept-unnamed.patch)) | Lost. The workers' plans fell by 54%, and the server's CPU did not. The patch also misses DDL |
| | `BEGIN` and `COMMIT` are classified once ([patch](controls-read-once.patch)) | Lost. The insert took 170, 153 and 172 µs against 168, 158 and 169 |
| | Yield ahead of each send, so that like steps of many clients run together | Lost: 136, 131 and 127 µs against 121, 126 and 110 |
| | Profile-guided compilation | Left out: 191 µs against 203 for the insert and 568 against 557 for TPC-B, in one run. A build took 98 s |

Each by itself on each load, on four busy cores, in three runs. B and C include A. For pgbench the nodes ran at once, and a cell has µs. The others took turns, so a cell has the CPU over that of the load generator, which drifts with the machine. The two real programs took turns too.

| Load | Before | A | B | C |
|---|---|---|---|---|
| Insert: node | 185, 167, 178 | **168, 158, 169** | 171, 156, 172 | Does not apply |
| TPC-B: node | 541, 438, 518 | **493, 393, 465** | 484, 393, 461 | Does not apply |
| TPC-B: server | 894, 695, 800 | 904, 689, 797 | 895, 685, 781 | |
| Main job with 5% transactions: node | 1.81, 1.78, 1.85 | 1.76, 1.75, 1.85 | 1.75, 1.79, 1.88 | 1.85, 1.81, 1.92 |
| Its server | 2.05, 1.89, 1.92 | 1.72, 2.10, 2.10 | 1.65, 2.11, 2.00 | 2.04, 1.92, 2.17 |
| ORM: node | 1.37, 1.46, 1.42 | 1.27, 1.46, 1.41 | 1.37, 1.40, 1.39 | 1.39, 1.46, 1.34 |
| Its server | 1.48, 1.41, 1.42 | 1.32, 1.42, 1.50 | 1.27, 1.49, 1.48 | 1.46, 1.48, 1.46 |
| Gateway: node | 1.64, 1.77, 1.86 | 1.92, 1.87, 1.94 | 1.66, 1.61, 1.92 | 1.49, 1.75, 1.89 |
| Its server | 2.91, 2.93, 2.93 | 3.13, 2.88, 3.11 | 2.72, 2.63, 3.26 | 2.69, 3.00, 3.04 |
| River: node, µs a job | 234, 185, 227 | 227, 245, 199 | Fails | 199, 303, 188 |
| Its server, for PgBouncer's 353, 382, 296 | 584, 512, 700 | 569, 733, 544 | Fails | 467, 862, 422 |
| graphile-worker: node, µs a job | 604, 386, 501 | 754, 424, 434 | 867, 455, 409 | 662, 376, 464 |
| Its server, for PgBouncer's 1,190, 1,180, 945 | 1,783, 1,752, 1,350 | 2,268, 1,710, 1,219 | 2,419, 1,817, 1,128 | 1,849, 1,635, 1,308 |

So A saves the node 5 to 10% where pgbench's transactions queue, and nothing else is beyond the noise. Under B the check's short `lock_timeout` lasted into the commit, and River's commits failed by it.
With A, River ran at 0.63, 0.61 and 0.59 of PgBouncer 1.26, and graphile-worker at 0.47, 0.67 and 0.80.

## The workers

The primary's CPU is their limit. Its shares for seed 5, [sampled by statement](mixed-application.md), with 600 workers on four busy cores:

| | Of the primary |
|---|---|
| Leases: the client's update, insert and reads | 27% |
| Leases: its commit, and the protocol | 21% |
| **Leases: our checks, marks and resets** | **12%** |
| Flushes: rows | 20% |
| Flushes: all else, which larger batches shrink | 20% |

So leases that cost nothing of ours would lift this seed's 2.65 times to **3.0, their limit.** The target of 3.5 needs most of the flushes' fixed cost gone too, or transactions that merge.
B and C attack the first three lines. On the quiet machine, with 4,000 workers for 2 s after 3, they gave:

| | With A | B | C |
|---|---|---|---|
| Thousand tasks a second | 7.7, 7.0, 7.9 | 8.1, 7.7, 9.8 | 8.6, 5.7, 5.3 |
| Times direct | 2.68, 2.63, 2.66 | 2.72, 3.20, 3.95 | 3.36, 2.43, 3.34 |
| The primary's µs a task | 883, 987, 872 | 832, 863, 679 | 790, 1,164, 1,188 |
| That, over the load generator's | 1.31, 1.47, 1.30 | 1.32, 1.34, 1.26 | 1.35, 1.51, 1.46 |
| Leases' share of the primary, on the busy cores | 60%, 63% | 59% | 61% |

The host was busy in the later turns, and direct connections ranged from 1.6 to 3.0 thousand. By the last two lines B gains up to a tenth, probably about 4%, and C nothing.
