# What the fixes after 0.3.0 cost

The release (f9b920d) and 7e313969 ran in turn, three times each, on an otherwise idle machine with 32 AMD EPYC cores and PostgreSQL 18.6. The commands are those in
[performance.md](../docs/performance.md#method). Every run is given, and every audit was clean.

| Load, in thousands a second | 0.3.0 | With the fixes | Medians |
|---|---|---|---|
| Main job, saturated | 190, 206, 201 | 199, 193, 206 | -1% |
| Its p99, in ms | 36, 32, 32 | 38, 40, 38 | +19% |
| Its rows in a flush | 242, 242, 236 | 178, 181, 178 | |
| Workers, seed 615 | 8.9, 9.3, 8.7 | 8.2, 8.1, 7.9 | -8% |
| Prepared select | 47, 49, 44 | 34, 32, 36 | -28% |
| Simple select | 46, 45, 48 | 44, 44, 48 | -3% |
| TPC-B | 6.3, 6.9, 6.2 | 6.7, 6.5, 6.8 | +6% |
| PL/pgSQL call | 12.7, 12.6, 12.8 | 11.1, 12.0, 11.8 | -7% |

In both builds 98.8% of the main job's inserts merged. The changes of its rate, the simple select and TPC-B are within the release's own spread.

The fixes were not timed one by one here. By reading, flushes are smaller because the load's four time zones no longer share one, and the prepared select pays for a Parse at each change of client.

## After the later fixes

The same comparison, with 0e633065. The second run of that had a busy host: its processors waited 37 s, and 2 to 10 in the others. Every audit was clean, and 98.8% merged in each.

| Load, in thousands a second | 0.3.0 | With the fixes | Medians |
|---|---|---|---|
| Main job, saturated | 195, 217, 194 | 189, 170, 181 | -7% |
| Its p99, in ms | 34, 30, 35 | 40, 42, 42 | +24% |
| Workers, seed 615 | 8.3, 9.0, 8.2 | 7.9, 6.5, 7.8 | -7% |
| Prepared select | 40, 44, 46 | 31, 29, 34 | -28% |
| Simple select | 43, 41, 45 | 35, 37, 44 | -13% |
| TPC-B | 6.0, 6.0, 6.3 | 5.9, 5.7, 6.5 | -2% |
| PL/pgSQL call | 11.9, 11.6, 11.6 | 10.7, 10.2, 11.9 | -8% |

## After the fixes of budgets and rounded keys

The same comparison, with 1353d102. Later mends were not timed. Every audit was clean, and 98.8% merged in each.

| Load, in thousands a second | 0.3.0 | With the fixes | Medians |
|---|---|---|---|
| Main job, saturated | 188, 197, 221 | 186, 185, 202 | -6% |
| Its p99, in ms | 38, 33, 30 | 40, 39, 39 | +18% |
| Workers, seed 615 | 8.7, 7.7, 9.4 | 7.8, 7.3, 8.5 | -10% |
| Prepared select | 43, 45, 50 | 31, 32, 32 | -29% |
| Simple select | 42, 43, 48 | 39, 43, 37 | -9% |
| TPC-B | 6.2, 6.4, 6.7 | 6.2, 6.6, 5.9 | -3% |
| PL/pgSQL call | 11.6, 11.9, 13.5 | 11.3, 11.3, 11.5 | -5% |

## After the fixes of reloads, listeners and signals

The same comparison, with 1a71d02e, which has one more statement in each flush. Later mends were not timed. Every audit was clean, and 98.8% merged in each.

| Load, in thousands a second | 0.3.0 | With the fixes | Medians |
|---|---|---|---|
| Main job, saturated | 195, 232, 210 | 198, 206, 189 | -6% |
| Its p99, in ms | 34, 28, 32 | 40, 38, 40 | +24% |
| Workers, seed 615 | 9.4, 9.4, 9.3 | 8.8, 8.6, 8.3 | -8% |
| Prepared select | 49, 45, 50 | 30, 31, 33 | -36% |
| Simple select | 41, 44, 48 | 42, 40, 45 | -5% |
| TPC-B | 6.3, 6.5, 6.4 | 6.2, 6.3, 6.5 | -2% |
| PL/pgSQL call | 13.1, 12.0, 13.0 | 11.8, 11.5, 12.1 | -9% |

The costs in availability are in the [changelog](../changelog/0.3.1.md#costs), and in each bug's file.
