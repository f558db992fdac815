# Upgrading from 0.1.0, and a new user's first steps

The flush, the sessions and the pool were all rewritten after 0.1.0. During an upgrade both versions write to the same tables, and no
test runs them together. They could deadlock on hot keys, race on a duplicate key that only new nodes take an advisory lock for, or
overfill the server, since only new nodes size their budgets from it.

## On `7498c77`

A model that wrote none of the code rolled three nodes from 0.1.0, one at a time, under the load of the [final check's recorder](final-check.md#what-was-checked):
800 clients, DDL, row locks, a synchronous standby and a large catalog. Each config file gave 33 settings of 0.1.0, and passed the new `check` first.

| Server | Seed | Acknowledged | Got 57P01 | Got 53000 from an old node | Any failure on a new node | Uncertain | Wrong answers |
|---|---|---|---|---|---|---|---|
| 18 | 9218 | 151,677 | 1,146 | 420 | 0 | 0 | 0 |
| 15 | 9215 | 154,346 | 1,107 | 497 | 0 | 0 | 0 |

Another 272 inserts were never sent, since pgx found its drained connection closed. Each old node exited with 0, and its successor was ready 7 to 22 s after the signal.
The 53000s are not the roll's: three nodes of 0.1.0 that were left alone refused 291 rows under this load on the same overloaded cores.
Four rolls to `1628d50` had no wrong or uncertain answer either.

- Those settings gave the same `SHOW CONFIG` values in both versions, by file, flag and environment. No flag of `serve`, `check` or `explain` is gone.
- Each console command works. `SHOW CLIENTS`, `SERVERS` and `PINS` have one more column, at the end.
- All 35 metrics keep their names and types. The class `large` and the label of `pgcarpool_panics_total` differ as the changelog says.
- From a clean clone on two cores, `make demo` took 32 s, with a clean audit and 2.6 times direct connections. The quick start, `SHOW SHAPES`, `explain` and `check`
  worked as described, with SCRAM and other ports. PostgreSQL and Go's modules were already installed, and `make test` was not run.

The rest of this entry is about earlier builds.

## Rolling a cluster

Build `211565e` and PostgreSQL 18.6 with SCRAM and `max_connections=100`, on 6 cores of a busy machine. Three nodes had config files
in the words of 0.1.0, with the default budget. `carpoolbench run --database .. --proxy .. --clients 300 --rate 4000 --duration 24s` sent
1% bad rows and, but for the counters, 2% each of transactions and selects. Every 5 s, one node's file was given to the next version's
`check`. That node then got SIGTERM, and the next version was started on the same file.

| Roll | `--form` | Acknowledged | Refused | Got 57P01 | Any other failure | Audit | p99, ms |
|---|---|---|---|---|---|---|---|
| 0.1.0 to new | `returning` | 102,536 | 0 | 471 | 0 | Clean | 51 |
| 0.1.0 to new | `nokey` | 102,482 | 0 | 474 | 0 | Clean | 62 |
| 0.1.0 to new | `counter` | 102,454 | 0 | 474 | 0 | Clean | 28 |
| New to 0.1.0 | `nokey` | 102,481 | 0 | 477 | 0 | Clean | 127 |
| New to new | `returning` | 102,540 | 0 | 476 | 0 | Clean | 33 |

Each node exited with 0, and its successor was ready within 0.5 s of the signal. Five rolls on two earlier builds gave the same audits.

- The first run reported 475 uncertain outcomes, where the manual promises none. `carpoolbench run` counts every FATAL error as
  uncertain. A copy that printed their codes showed that each was the drain's 57P01, and none of those rows was stored.
- The audit of times fails while a node of 0.1.0 is in the cluster, since its batches share `now()`. With only new nodes it is clean.
- Beside old nodes, `check` counts their backends as other clients', and so foretells a small budget: 9, where the nodes had 29 once
  all were new.

The load was light, so this says nothing about mixed versions at saturation.

## Settings, commands and metrics

On `211565e`, the tests in `test/operation/released_test.go` passed. They give every setting of 0.1.0 by file, flag and environment, and run
each console command. Comparing the two programs themselves found no flag of `serve`, `check` or `explain` gone. Under load, each metric of
0.1.0 was still there with its type, beside eight new ones.

## The README from a clean clone

| Step | Result |
|---|---|
| `make demo` on 6 cores (`61d1407`) | 31 s, a clean audit, 4.8 times direct connections |
| `make demo` on 2 cores (`61d1407`, `211565e`) | 29 and 34 s, clean audits, 1.6 and 2.2 times |
| The quick start, `SHOW SHAPES`, `explain` and `check` on 2 cores, with other ports | As described. A wrong or missing password is named as such |

The machine had PostgreSQL and Go's modules already, so the demo's own installation was not tried. Nor was `make test`.

## One thing got slower

`pg_restore --jobs 4` of 400 small tables took 14 to 16 s through a node of `fd67a43`, 9 to 10 s through 0.1.0, and 3 to 7 s directly.
The node made about one look-up in the catalog for each statement. Our guess is that each DDL statement outdates what the last look-up
found. The restored database was the same. It is left, and the manual says to restore directly.
