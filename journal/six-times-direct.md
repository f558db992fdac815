# Six times the direct rate, over a checkpoint: missed

**The target** is a p99 within 25 ms for 70 s, at six times the rate of 64 direct connections, on history seeds that nothing was tuned to. [held-rate.md](held-rate.md) and [above-a-copy.md](above-a-copy.md) have the earlier attempts.

PostgreSQL 18 on 8 of 32 cores, three nodes with default settings, 4,000 clients. Every audit was clean. A star marks a run on a busy host.

## Where the time goes

A library in the server read each backend's CPU clock at every reply, and so charged Binds, waking and commits too. [The patch](six-times-direct.patch) has it, with the scripts and the variants below.
Seed 2023, three tables, at 100,000 rows/s, in flushes of 88. The server was 73% busy, and the nodes' 12 cores half.

| For a row | Share of the server's 59 µs |
|---|---|
| Storing it: `COPY` 34%, over arrays 13% | 48% |
| The probe for keys, with the other guards; claims; IDs | 11% |
| Checks of tables and of casts. Under half are a flush's; the others are for descriptions and bad rows | 10% |
| Looks and checks for the 1% that passes through, and its own statements | 10% |
| A flush's settings, clock, zones, sequence and report | 7% |
| A flush's commit | 4% |
| Bad rows' statements, settings and aborts | 5% |
| All else | 5% |
| On the nodes | 60 µs |

Some statements serve two lines, so the smaller shares are rough. Seeds 2021\* and 2022\* had the same shape, with 45 and 51% for storing. A table that misses `COPY` loses little by that: on four cores, seed 2023's rows over arrays took no longer than its copied ones.

**The limit** is a bulk load of the same rows. On new seeds, in thousand rows/s, each in a run of 2 or 3 s on small tables:

| Seed | Direct | Six times that | Bulk, with 12 writers | Saturated, through the nodes |
|---|---|---|---|---|
| 2031 | 14.5 | 87 | **85** | 62 |
| 2032\* | 12.9 | 78 | 228 | 101 |
| 2033\* | 24.2 | 145 | 82, in a stall of the host | 51, likewise; it stored 135 for 70 s |

So on one seed of three the server alone could not take the rate. Seeds 2021 to 2023 saturated at 5.2 to 6.3 times direct.

**Who waits.** Of the active backends at 100,000 rows/s, 3.8 compute, 1.7 wait for their node, 0.7 for the log and 0.5 for a page. Saturated, about three wait for a page, and the cores idle for a sixth.
A typical row takes 10 ms, and in calm seconds the slowest 1% take 17 to 22. Bad rows are only a tenth slower.

**Why the slowest are slow.** They come in runs of seconds, behind a stall: the cold start, the first vacuum and `ANALYZE`, the checkpoint, or the host. A client that is late stays late until spare capacity has made up for it.
At five times direct the spare is a tenth or less on most seeds, so a stall of 0.1 s spoils a second, and 0.7 spoilt seconds miss the target.

## Two designs

The variants took turns every half second within one run. A cell has the server's µs a row, saturated and then at 90,000 rows/s offered. The host was busy in most of these runs.

| Variant | Seed 2021 | 2022 | 2023 | Mean change |
|---|---|---|---|---|
| As it was | 52.8; 55.9 | 86.4; 83.7 | 55.2; 93.0 | |
| **A docked client's lone read passes through** | 51.4; 52.2 | 80.5; 80.0 | 54.2; 92.2 | −3.9% |
| Checks for descriptions gather twice as long | 51.5; 55.3 | 87.6; 81.6 | 54.9; 92.8 | −0.9% |
| A bound: no check ahead of a flush's rows | 52.6; 52.9 | 87.9; 85.3 | 55.0; 94.2 | −0.2% |
| A bound: the bold one, and no check of any table, default, sequence or clock | 51.2; 50.8 | 75.4; 76.7 | 50.9; 82.4 | −8.7% |

**Less work for the server.** We suspected the check ahead of the rows, and it does not show. The meter found another cost: a docked client's read [rode a convoy even alone](convoys.md#few-clients-pipelines-and-lent-backends), which was once cheaper than a lease.
It no longer is, since a convoy looks in a round trip of its own. That rule is deleted. With the next design too, which a calm load does not reach, builds in turn gave:

| | Before | After |
|---|---|---|
| The main job, thousand rows/s | 178, 201, 218 | 203, 216, 217 |
| Its µs a row on the server; on a node | 38, 33, 31; 39, 37, 35 | 33, 31, 31; 37, 36, 36 |
| Seed 2021 at 100,000 rows/s, likewise | 55, 48, 47; 52, 50, 49 | 48, 46, 45; 52, 50, 50 |
| Application 2013, thousand statements/s | 31.0, 31.8, 39.8 | 36.1, 39.1, 37.3 |

The host sped up as these went, so only the last pair of each line is a fair one.

**Less work after a stall.** Seed 2021 at five times direct had 591 rollbacks in the first 2 s of its checkpoint, and was behind for 12 s. Smaller bursts in other runs were lock timeouts, many of them behind another flush's key.
One such timeout has the table's flushes wait only 2 ms for a second, which is too short to outwait each other. So we [ended that state](brief-locks.patch) once the row that began it was through within 100 ms.
With four stalls of 80 ms in a commit, at 110,000 rows/s, 69\*, 0 and 6 flushes timed out without that, and 96\*, 21 and 6 with it. **It gained nothing,** and is left out.
The largest bursts were in a backlog. Half of their timeouts were in statements of single rows, and named no key, so they may be waits to extend the table. That was not followed up.

## The result

With the bold change, and clients that begin over 4 s of the warm-up. One run each; a cell has the p50 and the p99 in ms, and how busy the server was.

| Seed | Six times direct | Five times |
|---|---|---|
| 2031 | 2,092; 11,256; 80% | 17.6; 1,021; 70%\* |
| 2032 | 8.1; 26.4; 60%\* | 7.4; 23.0; 53%\* |
| 2033 | 4,131; 13,615; 74%\* | 11.4; 883; 71%\* |

Before it, on a quiet host and with no ramp, seeds 2021 to 2023 had a p99 of 1,445, 32 and 779 ms at five times. The last was mostly its cold start.

**What stands in the way** is the server's CPU. To drain a stall in time, a seed must saturate near 7.5 times direct, as 2032 did, so a row of the others must cost about a quarter less.
The bound above shows that to give up every check of a flush would save a twentieth more. Half of a row is its storing, and on some tables that alone is too much.

```sh
bin/carpoolbench run --form history --seed N --warm-up 3s --duration 3s --direct 64 --writers 12 --step 2s
bin/carpoolbench run --form history --seed N --warm-up 5s --ramp 4s --duration 70s --every 2s --no-ceiling --rate $((6 * direct))
```

## On unused seeds

7d95cf93 and the release ran in turn. Each was offered six times its own direct rate for 70 s, after a ramp of 4 s, so a pair's latencies do not compare. **All six missed.** Every audit was clean, and hosts took up to three cores. We did not confirm that each met a checkpoint.

| Seed | Build | Direct, thousand rows/s | Bulk | Saturated | Offered | Reached | p99, ms |
|---|---|---|---|---|---|---|---|
| 2211 | efbb7cd9 | 25.2 | 225 | 133 | 151 | 142 | 7,893 |
| | 7d95cf93 | 22.8 | 170 | 127 | 137 | 136 | 1,492 |
| 2212 | efbb7cd9 | 24.7 | 271 | 154 | 148 | 132 | 12,108 |
| | 7d95cf93 | 24.3 | 244 | 131 | 146 | 139 | 9,380 |
| 2213 | efbb7cd9 | 19.5 | 117 | 99 | 117 | 117 | 3,475 |
| | 7d95cf93 | 23.5 | 150 | 117 | 141 | 120 | 14,148 |

Saturated, the new build is at 5.6, 5.4 and 5.0 times direct, and the release at 5.3, 6.2 and 5.1.
