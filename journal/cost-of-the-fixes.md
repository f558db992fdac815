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
- By the medians, the application lost 12%, an insert in a transaction 10%, TPC-B 17%, and a call that passes through 24%. None was profiled.
- These loads have one set of startup parameters, so they do not show [the largest cost](lent-backends.md).

That was b0c6bd7a. Two earlier builds were compared in the same way. Each cell has the release's runs and then the build's, in thousands a second:

| Load | 01b76328 | 86241e6f, whose flushes also check their tables ahead of their rows |
|---|---|---|
| The main job | 172, 207, 226; 198, 207, 213 | 199, 208, 205; 213, 196, 209 |
| The application | 33, 50, 48; 41, 45, 47 | 48, 51, 46; 43, 42, 40 |
| Reads by key | 149, 163, 162; 147, 171, 166 | 169, 165, 143; 152, 149, 171 |
| An insert in a transaction | 12.9, 14.2, 13.3; 12.4, 12.8, 12.6 | 13.5, 14.4, 13.1; 12.0, 11.6, 12.1 |
| TPC-B | 4.5, 4.9, 4.9; 4.1, 4.3, 4.1 | 4.7, 4.8, 4.7; 4.2, 3.8, 4.1 |
| A call | 15.2, 16.6, 16.8; 12.3, 13.0, 13.6 | 16.5, 15.9, 16.8; 12.4, 12.4, 13.0 |

So that check may cost the application, whose flushes have many tables, some 5%. That is within the spread of these runs.
The convoys' further round trip came after both. It does not show over loopback, and will on a distant server.

Not measured: the further round trip under `role-map`, the plans that `ANALYZE` now ends, and the sweeps for custom settings on a huge catalog.
