# Shared flushes, plans and reads, against the release before

`66b5a6c3` and `b1959a3e` took turns on one machine with 32 cores, both under the newer `carpoolbench`. Nothing was tuned to these seeds, and every audit was clean.
The host withheld up to a tenth of the CPU, and most in the newer build's last two runs. [The reference row](tail-of-a-checkpoint.md) was timed apart.

| Load | `66b5a6c3` | `b1959a3e` |
|---|---|---|
| History seed 722, thousand rows/s | 95, 107, 82 | 118, 95, 83 |
| Times direct | 5.3, 5.2, 4.5 | 5.3, 4.3, 5.3 |
| The server's µs a row; rows a flush | 74, 66, 80; 81 to 90 | 57, 67, 72; 154 to 165 |
| Application seed 721, thousand statements/s | 8.9, 8.2, 9.3 | 21.9, 21.8, 22.4 |
| Times direct | 0.33, 0.33, 0.37 | 0.74, 0.88, 0.89 |
| Its p99, s | 1.8, 2.3, 2.0 | 0.80, 0.81, 0.74 |
| pgbench, thousand a second: prepared select | 29, 22, 25 | 139, 146, 160 |
| Simple select | 34, 28, 35 | 140, 138, 157 |
| An insert in a transaction | 12.1, 10.5, 13.1 | 9.9, 11.2, 14.3 |
| TPC-B | 5.3, 4.6, 5.6 | 5.1, 4.8, 5.7 |
| A call | 9.5, 7.7, 10.4 | 12.6, 12.2, 14.8 |

- **The unseen table did not get faster,** though its flushes doubled in size. The reference row gained a sixth.
- **The application gained 2.5 times, and still loses.** Single runs of other seeds had given 1.2 to 1.5 times direct, with [triggers shared among zones](flushes-keep-their-plans.md), which has since been taken out. What that costs was not measured.
- **Transactions are where they were.** Their check and the node's own sends remain.

## Beside PgBouncer

`carpoolbench apps --seeds 711` ran twice on one machine, with three alternating rounds each time. A cell has the median and range of the ratio, and PgBouncer's thousand requests a second.

| Load | Test suites ran beside it | Nothing else ran |
|---|---|---|
| `prepared` | 1.35 (1.31-1.42); 98 | 1.45 (1.26-1.55); 73 |
| `unnamed` | 1.43 (1.20-1.46); 131 | 2.39 (1.35-3.97); 40 |
| `simple` | 1.33 (0.80-1.34); 123 | 4.21 (2.19-5.10); 20 |
| `api` | 2.40 (1.72-3.11); 51 | 5.26 (4.29-5.62); 13 |

We had expected the second to be the clean one. But both proxies were slower in it, and their CPU for a request doubled as it went, so we take the host to have been busy. PgBouncer suffers more from that.
The manual has the first, lower figures.

## With bookmarks, solo rows and one statement for a table

`66b5a6c3` and `568233b4` took turns likewise, for 3 to 4 s a load. The host withheld much CPU in the newer build's third run. Every audit was clean. The lines of pgbench are from another three turns, of `a2583eb0`.

| Load | `66b5a6c3` | Newer |
|---|---|---|
| The reference row, thousand rows/s | 180, 193, 186 | 168, 203, 141 |
| Times direct; share of bulk | 6.7, 6.6, 6.2; 0.49, 0.51, 0.43 | 6.8, 7.4, 7.1; 0.48, 0.53, 0.47 |
| The server's µs a row | 38, 33, 35 | 36, 32, 38 |
| p99 at 70,000 rows/s, ms | 18.5, 15.5, 19.9 | 9.3, 8.2, 29.6 |
| History seed 732, thousand rows/s | 89, 144, 129 | 141, 170, 111 |
| Times direct | 3.9, 5.6, 5.7 | 6.3, 6.4, 5.8 |
| Application seed 731, thousand statements/s | 6.0, 7.3, 6.2 | 30, 35, 20 |
| Times direct | 0.22, 0.25, 0.23 | 1.05, 1.06, 0.72 |
| The same, once [a backlog of solo rows passes through](mixed-application.md) | | 1.23, 1.22, 1.28 |
| pgbench, thousand a second: prepared select | 23, 31, 29 | 139, 151, 147 |
| Simple select | 37, 40, 43 | 154, 147, 164 |
| An insert in a transaction | 12.7, 15.4, 16.3 | 11.2, 13.1, 13.2 |
| TPC-B | 4.8, 4.8, 5.1 | 4.3, 4.1, 4.1 |
| A call | 10.6, 8.5, 11.6 | 16.7, 15.4, 14.2 |

- **The reference row has lost most of its lead.** It had been a sixth ahead of the release, and is now 5% ahead in the one quiet pair. We did not find out whether that is the host or a change.
- **Explicit transactions are 10 to 20% slower than in the release,** in all three turns. Direct connections were up to 17% slower in those turns too, so over direct it is 4 to 16%. They had been level. The cause was [the judging of late writes](slower-transactions.md).
- **Beside PgBouncer 1.26.2,** on a quiet machine, three loads did worse than on the earlier build: an insert in a transaction 0.74 against 0.83, the gateway 0.70 against 0.76, and a call 0.42 against 0.53. The runs were shorter, and those builds did not take turns.

`800e7e40` and `21c3f8a0` then took three turns, with clean audits. The reference row ran at 175, 207 and 220 thousand a second, against 210, 182 and 217. So it has not changed, and the lost lead above was probably the host's doing.
At 160,000 a second for 70 s, which is 5.4 to 6.4 times direct, the p99 was 555, 322 and 19 ms, against 302, 24.7 and 33.
