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

## The final build

`66b5a6c3` and `9d196d71` took turns on a quiet machine, both under the newer `carpoolbench`, with seeds that nobody had run. Every audit was clean. The host withheld most of a core in the release's first run.
[The manual](../docs/performance.md) has the newer build's other figures.

| Load | `66b5a6c3` | `9d196d71` |
|---|---|---|
| The reference row, thousand rows/s | 117, 181, 193 | 227, 216, 221 |
| Times direct | 6.0, 6.3, 7.1 | 8.0, 7.4, 7.4 |
| The server's µs a row; a node's | 48, 36, 34; 52, 40, 38 | 29, 31, 30; 34, 35, 35 |
| History seed 901, thousand rows/s | 77, 125, 112 | 135, 137, 132 |
| Times direct | 4.6, 5.8, 5.2 | 6.5, 6.0, 6.3 |
| Application seed 902, thousand statements/s | 7.7, 8.5, 8.6 | 38, 44, 42 |
| Times direct | 0.28, 0.33, 0.32 | 1.32, 1.43, 1.58 |
| Its p99, s | 3.7, 1.0, 2.6 | 0.66, 0.75, 0.61 |
| pgbench, thousand a second: prepared select | 25, 29, 27 | 147, 168, 162 |
| Simple select | 41, 37, 38 | 164, 170, 168 |
| An insert in a transaction | 15.7, 14.9, 15.3 | 13.6, 16.2, 14.1 |
| That, over 32 direct connections | 0.64, 0.66, 0.65 | 0.66, 0.66, 0.60 |
| TPC-B | 5.1, 4.5, 4.8 | 4.3, 5.1, 4.8 |
| That, over direct | 0.75, 0.76, 0.71 | 0.77, 0.80, 0.72 |
| A call | 11.5, 11.6, 11.6 | 16.6, 18.0, 18.0 |

- **The main job gained 10 to 19% in the quiet pairs,** the application five times, and selects four to six times.
- **Explicit transactions gained nothing.** Over direct connections they are level again, [since the cause of their loss was found](slower-transactions.md). The insert's own rate was lower in two turns of three.
- **The held rate broke in one run of three,** for no cause that we traced: that run left the server 82% busy, and the others 75%. A rehearsal on `e7160e36` and another seed had a p99 of 3.5 s, on a host that withheld a little.
- **Many nodes were timed after 11 and 13 s.** In that rehearsal, after 5 and 9 s, three zones were still working off their cold start, with a p99 of 1.5 to 1.9 s, and one zone was not.
- **Four cores had flattered two loads.** 250 roles and the distant primary had met their targets with 32 backends, and miss them with 96.
- **The workers' 2.1 to 2.4** is below the 2.6 to 3.2 of earlier seeds. The release was not run on this one.

The comparisons with PgBouncer ran on another such machine, idle but for them, whose host took up to 0.7 of a core. Their prepared and simple selects of pgbench got 1.61, 1.61, 1.48 and 1.29, 1.33, 1.50.
The real programs had six cores, and 3 s after 4, or after 8 for DBOS. `advice --clients 64 --seeds 945` ran on other cores beside the first three: its range held the gain in CPU for 9 loads of 10, and that in rate for 6.

Each command follows `carpoolbench`, and ran three times. `--binary` names the release's program.

```sh
brief="--warm-up 3s --duration 4s"
run --seed 900 $brief --direct 64 --writers 8,16 --step 2s
run --seed 900 $brief --no-ceiling --transactions 0.05       # and with --rate 70000 in its place
run --seed 901 $brief --form history --no-bulk --direct 64 --step 2s
run --seed 902 --form application --warm-up 8s --duration 4s --no-bulk --direct 64 --step 2s
run --seed 902 --form application --warm-up 1ms --duration 10s --every 1s --no-ceiling
run --seed 900 --warm-up 1s --duration 1s --no-bulk --direct 64 --step 4s    # gives $direct
run --seed 900 --warm-up 5s --duration 70s --no-ceiling --rate $((6 * direct))
paced="--seed 900 --no-ceiling --rate 70000 --every 250ms"
run $paced --warm-up 1ms --duration 2s
run $paced --warm-up 4s --duration 4s --prefill 5000000 --event analyze
run $paced --warm-up 4s --duration 4s --form daily --disturb attach --read-back 0 --pg-setting max_locks_per_transaction=512   # and daily400
workers 903 --rounds 1 --warm-up 3s --duration 3s
pgbench --rounds 1 --warm-up 1 --seconds 2 --scale 10
apps prepared --seeds 941 --clients 24 --rounds 1 --warm-up 1s --duration 2s --pgbouncer PATH
tenancy --rounds 1 LOAD --with='--seed 912 --warm-up W --duration D --pgbouncer PATH'
```

| `LOAD` | `W`, `D` in s |
|---|---|
| `zones`; `'zones --proxies 100'` | 11, 3; 13, 3 |
| `tenants-set`, `tenants-login`, `'like-roles --beside pgbouncer'` | 3, 2 |
| `like-roles`, with a `--proxy-flag` each for `--role-map=carpoolbench_*=carpoolbench_app`, `--backend-password-roles=carpoolbench_app` and any `--backend-password-command` | 3, 2 |
| `many-tenants`, `many-tables` | 1, 3 |
| `ddl` | 7, 3 |
| `flood-table`, `flood-tenant` and `flood-role`, each with `--quiet 60` | 2, 3 |
| `many-roles`; with `--roles 250 --clients 500` | 3, 5; 3, 3 |
| `far`, `reconnect`, `reconnect-far` | 1, 2 |
