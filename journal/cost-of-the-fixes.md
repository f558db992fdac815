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
The costs in availability are in the [changelog](../CHANGELOG.md#costs), and in each bug's file.
