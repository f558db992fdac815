# One statement for a table's rows

PostgreSQL 18.6 on 8 of 32 quiet cores, three nodes, 4,000 clients, 1% bad rows and 1% other work, saturated. A scratch extension read each backend's CPU clock after every statement, commit and abort.

## Where the time goes

One run of 3 s each, at `800e7e40`, on seeds that nobody had run. The limit is the bulk ceiling of the same run, from 12 writers for 1 s. For a table with `ON CONFLICT` or a foreign key that is a weak one, so some shares exceed 1.

| Load | Thousand rows/s | Of bulk | p50, p99, ms | Cores busy | Storing rows, µs a row | Rows a statement, of a flush's | Guards, claims, commit | IDs, styles | Bad rows | Settings, checks | Other work |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Reference | 178 | 0.56 | 22, 40 | 80% | 16.1 | 249 of 249 | 8.6 | 1.3 | 2.5 | 3.1 | 4.9 |
| Seed 101 | 162 | 0.48 | 24, 43 | 79% | 24.7 | 34 of 261 | 1.2 | 3.2 | 1.8 | 2.8 | 6.5 |
| 102 | 121 | 0.87 | 30, 81 | 83% | 42.2 | 53 to 164 of 171 | 4.5 | 1.7 | 2.1 | 4.8 | 8.9 |
| 103 | 122 | 0.94 | 31, 65 | 76% | 36.5 | 306 of 242 | 2.0 | 0.9 | 1.9 | 2.4 | 6.9 |
| 104 | 132 | 0.42 | 28, 61 | 69% | 19.4 | 77 of 281 | 8.1 | 0.8 | 2.2 | 4.5 | 7.8 |
| 105 | 189 | 0.59 | 20, 41 | 86% | 16.4 | 161 of 171 | 7.4 | 1.9 | 2.4 | 3.6 | 4.7 |
| 106 | 103 | 1.09 | 38, 68 | 76% | 37.3 | 75 of 250 | 8.6 | 0.8 | 2.7 | 4.0 | 6.4 |
| 107 | 121 | 0.32 | 31, 60 | 85% | 24.7 | 14 to 31 of 175 | 7.5 | 3.6 | 2.3 | 6.5 | 11.0 |
| 108 | 191 | 1.97 | 20, 35 | 82% | 15.6 | 63 of 256 | 8.3 | 2.4 | 0.8 | 2.3 | 6.1 |
| 109 | 114 | 0.58 | 34, 79 | 82% | 30.7 | 32 to 81 of 178 | 9.5 | 2.7 | 2.0 | 5.2 | 9.5 |
| 110 | 116 | 0.36 | 32, 69 | 76% | 30.1 | 67 of 264 | 8.6 | 1.8 | 2.7 | 5.2 | 5.4 |
| 111 | 146 | 0.49 | 26, 45 | 82% | 22.8 | 59 of 226 | 8.7 | 2.3 | 2.4 | 3.8 | 5.8 |

Of the reference's active backends, 4.7 were computing or ready to, 2.7 waited for their node, 2.2 for a page and 1.5 for the log. Nothing waited for a disk read.
At most 0.9% of flushes rolled back. So the server is busy, and the slowest rows are those that queue longest for it: bad rows, which run behind their batch, are the slowest 1%.

**What the unseen tables have in common is that a flush falls apart.** Of 24 seeds only two sent their rows in one `COPY`. A temporary build counted why:

| Cause | Seeds |
|---|---|
| A default that computes with the time, such as `now() AT TIME ZONE 'utc'`. It rules out `COPY`, and took a statement for each zone | 13 |
| `DEFAULT current_user`, which was not on the list of what reads no style. Even a `COPY` was cut by zone | 7 |
| `RETURNING` of a time as text, or a range as text, over arrays: a statement for each zone | 4 |

The seeds also lacked something that many libraries do: to leave a column out where it has no value. Each list of columns then had its own plan, guards and statement. One spelling in seven now does so, as does `--form sparse`.

## Options

Flushes went by `COPY` or over arrays at random within one run, on four busy cores. With its IDs, a copied row cost 10.6, 20.5 and 25 µs on three loads, and one over arrays 11.2, 23 and 28. So the encoding matters less than the number of statements.

| Option | Verdict |
|---|---|
| Compute such defaults in the earlier round trip, and copy | [Built](copy-computed-defaults.patch) on top of the chosen one, with a test, and left out; see below |
| Have the node compute them | Judged on paper. It serves only the defaults that we think of |
| **Change the style inside the statement over arrays** | Chosen. [It had been dismissed](one-flush-for-all-zones.md), since constants are folded once and results are written at the end. A whitelist now excludes the first, and `concat()` writes a column's text while its row passes |
| Give every omitted column a slot | Judged on paper. A table of 60 columns would pay for them in each statement |
| **Give one only to columns that have divided 32 flushes** | Chosen. Forms are studied again in the background, and each row carries the default's constant, as for the word `DEFAULT` |

Upserts go in the order of their keys, so their statement may change the style at each row. Only hot keys that fold still have a queue for each style.

## What each gains

On four busy cores, with no other work. Where variants took turns, that was every 0.4 s of one run. Figures are the server's µs a row.

| Change | Load | Without | With |
|---|---|---|---|
| The style changes inside the statement, in turns | Seeds 104, 110, 117, in batches of 80 to 105 | 52.8, 52.8, 51.8 | 42.0, 48.3, 46.2 |
| Upserts of all styles share a queue; two runs of each build | `--form upsert`. Batches grew from 41 rows to 140 | 35, 36 | 29, 28 |
| Omitted columns are padded; likewise | `--form sparse`. Rollbacks fell from 11% to none, since one shape learns its guards for all | 50, 52 | 23, 32 |

The first version gained nothing on seed 110. Its `RETURNING *` has a column whose width is tested, and that test made it look like an expression. And `current_user` still cut flushes, by its cast from `name`.
A second reader then found that padding stored a wrong value: it sent a default of `regtype` as text, which named another type after a rename. Only constants of listed types pad now.

Then at full size, `800e7e40` and the build with these three in turn, on nine further seeds. That build has other changes too, of which cheaper pass-through shows most. One run of 2 s each, with clean audits; a star marks a busy host.

| Seed | 131 | 132 | 133 | 134 | 135 | 136 | 137 | 138 | 139 |
|---|---|---|---|---|---|---|---|---|---|
| Thousand rows/s, before | 69\* | 64\* | 131\* | 99 | 93 | 134 | 83 | 102 | 69 |
| After | 105 | 81 | 147 | 104 | 117 | 159 | 93 | 100 | 76 |
| Server's µs a row, before | 90\* | 94\* | 49\* | 69 | 60 | 52 | 77 | 63 | 81 |
| After | 65 | 77 | 46 | 66 | 51 | 44 | 69 | 61 | 73 |
| Rows a statement, before | 27 | 69 | 212 | 46 | 41 | 34 to 90 | 81 | 75 | 339 |
| After | 125 | 263 | 220 | 178 | 290 | 169 to 196 | 280 | 303 | 346 |

The six quiet pairs gained 11% in the geometric mean. Storing the rows is now 46 to 70% of the server's time, the search for duplicates up to 19%, and other work 10 to 20%.

## Copying rows whose defaults compute with the time

Half of the seeds still cannot use `COPY`. In [the patch](copy-computed-defaults.patch) the prelude computes those defaults for each row, under its style, and the rows carry them. All rows of such a flush then keep the times of their first places.
In turns on four busy cores, over arrays and then copied, in µs a row:

| Seed 104 | 110 | 131 | 134 | 135 | 137 |
|---|---|---|---|---|---|
| 35.2, 35.4 | 47.2, 46.8 | 44.5, 43.5 | 44.2, 43.1 | 40.0, 39.1 | 53.8, 53.6 |

That is about 1%, for 150 lines that decide stored values, so it is left out. **It was not timed on eight cores,** where the next section shows that encodings can differ by far more. That should be done before it is given up.

## One round trip, with claims

[One trip had lost](cost-of-a-flush.md#one-round-trip) while its flushes made no claims and rolled each other back. Now that [a statement can make them](draining-a-backlog.md#claims-in-one-round-trip), we tried again ([patch](one-trip-with-claims.patch)). In turns, the flush backends' µs a row:

| Load | Claims, probe and `COPY` | One statement with claims and `ON CONFLICT` |
|---|---|---|
| Four busy cores, 0.5% duplicates: a client's own last key | 24.5 | 25.3 |
| Another client's recent key | 25.4 | 24.9 |
| Old keys | 27.1 | 26.1 |
| Keys that race on two nodes | 25.3 | 24.5 |
| **Eight quiet cores, the usual bad rows, three runs** | 28.3, 28.9, 28.0 | 36.1, 37.0, 35.6 |

No more than 0.1% of flushes rolled back in any. So the rollbacks are gone, and it still loses a quarter of the rate where the server has its own cores. We infer that single inserts fight over the heap's last page and the log,
which a `COPY` takes once for many rows, or else that `ON CONFLICT`'s own locks and records do. At 70,000 rows/s the two had the same latency. **Four busy cores cannot rank encodings.**

## The limit

A saturated reference row costs 36 µs, and 0.8 of bulk needs about 28 at the same share of busy cores. The `COPY` with its IDs is 17, and finding duplicates 8. Bad rows' own statements and other work are 7 more, and all of the node's settings and checks 3.
So without a way to know keys [off the primary](duplicates-on-the-node.md), the aim is out of reach. Three designs for that have lost or gained under a tenth.

A cold start at 70,000 rows/s had a p99 of 208, 211 and 162 ms in its first quarter second, against 309, 216 and 237 before. The aim of 100 is missed, for [the known reasons](disturbances.md#cold-start). An `ANALYZE` 1.5 s later left the p99 under 13 ms.
