# What the fixes of 0.4.0's leaks and losses cost

The fixes turned lists of dangers into lists of what is known to be safe, and deleted the lending of backends to transactions. Each was kept whatever it cost. [performance.md](../docs/performance.md#what-the-fixes-cost) has the rates.

## Method

A fresh virtual machine with 32 AMD EPYC cores ran efbb7cd9 and the new build in turn, three times each, on PostgreSQL 18. No run was dropped, and every audit was clean.

```sh
bin/carpoolbench run --seed 1201 --warm-up 3s --duration 4s --no-ceiling
bin/carpoolbench run --form application --seed 1202 --warm-up 12s --duration 4s --no-ceiling
bin/carpoolbench pgbench select insert tpcb call --rounds 1 --warm-up 1 --seconds 2 --scale 10
```

## What it shows

- The main job and reads by key differ less between the builds than between runs. 98.8% of the main job's rows merged.
- By the medians, the application lost 13%, explicit transactions 11 to 14%, and a call that passes through 25%. None was profiled.
- These loads have one set of startup parameters, so they do not show [the largest cost](lent-backends.md).

That was 86241e6f. The later fixes were not timed: of failovers, of blocked rows, and the further round trip of merged reads.

An earlier comparison had 01b76328, whose flushes did not yet check their tables ahead of their rows. In thousands a second:

| Load | efbb7cd9 | 01b76328 |
|---|---|---|
| The main job | 172, 207, 226 | 198, 207, 213 |
| The application | 33, 50, 48 | 41, 45, 47 |
| Reads by key | 149, 163, 162 | 147, 171, 166 |
| An insert in a transaction | 12.9, 14.2, 13.3 | 12.4, 12.8, 12.6 |
| TPC-B | 4.5, 4.9, 4.9 | 4.1, 4.3, 4.1 |
| A call | 15.2, 16.6, 16.8 | 12.3, 13.0, 13.6 |

So that check may cost the application, whose flushes have many tables, some 6%. That is within the spread of these runs.

Not measured: the further round trip under `role-map`, the plans that `ANALYZE` now ends, and the sweeps for custom settings on a huge catalog.
