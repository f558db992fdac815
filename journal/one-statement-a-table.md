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
| Compute such defaults in the earlier round trip, and copy | Judged on paper. It still takes a statement for each zone, and about as much for each row as arrays lose. A far server has no such trip |
| Have the node compute them | Judged on paper. It serves only the defaults that we think of |
| **Change the style inside the statement over arrays** | Chosen. [It had been dismissed](one-flush-for-all-zones.md), since constants are folded once and results are written at the end. A whitelist now excludes the first, and `concat()` writes a column's text while its row passes |
| Give every omitted column a slot | Judged on paper. A table of 60 columns would pay for them in each statement |
| **Give one only to columns that have divided 32 flushes** | Chosen. Forms are studied again in the background, and each row carries the default's constant, as for the word `DEFAULT` |

Upserts go in the order of their keys, so their statement may change the style at each row. Only hot keys that fold still have a queue for each style.
