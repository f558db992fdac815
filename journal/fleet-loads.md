# Loads of many nodes, zones, tenants and roles

The main job's load has like clients, so it could not show what a real fleet meets. `carpoolbench tenancy` has a load for each cliff that had been found by hand.

## The design

| Choice | Why |
|---|---|
| A small workload of its own | The reference load's audit knows one schema and few tables. Here the question is whose zone, tenant and ID a row has |
| New nodes for each measurement | Several cliffs are in the first seconds. Idle nodes would also poll while the rival is measured |
| A rival for each load, in turns | The machine's speed drifts. Where no other system can run the load, the rival is the node with like clients |
| Three drivers, and a third of the clients read their time back | A design that serves only binary times would otherwise look complete |
| The quiet clients' latency alone beside a flood | Theirs are under 1% of the requests, so the whole load's p99 hides them |

## The figures of 66b5a6c3

`tenancy --small`, seed 1, PostgreSQL 18.6 with its files in memory. The server, the nodes and the clients shared four cores of a busy machine. Medians of three rounds; every audit was clean.

| Load | Rival | Rate, as a part of the rival's | p99, ms | The rival's | Longest wait, s |
|---|---|---|---|---|---|
| `zones`: 12 nodes, 4,000 rows/s | One zone | 1.00 | 118 | 8.7 | 1.2 |
| `zones-local` | One zone | 1.00 | 99 | 9.5 | 1.2 |
| `tenants-set`: 250 | Direct | 0.15 (0.12-0.15) | 440 | 57 | 3.3 |
| `tenants-login`: 250 | Direct | 0.04 (0.04-0.05) | 4,076 | 47 | 5.2 |
| `many-tenants`: 1,000 | No merging | 1.16 (0.99-1.42) | 8,626 | 802 | 9.0 |
| `many-tables`: 1,500 | No merging | 0.89 (0.82-1.10) | 890 | 591 | 1.3 |
| `like-roles`: 50 | One role | 0.25 (0.22-0.27) | 1,591 | 37 | 4.0 |
| `many-roles`: 250 | PgBouncer | 0.03 (0.02-0.03) | 9,765 | 8,626 | 10.3 |
| `ddl`: 2,000 tables | Direct | 0.07 (0.06-0.07) | 159 | 14 | 0.3 |
| `far` | PgBouncer | 0.65 (0.64-0.73) | 1,794 | 417 | 2.1 |
| `reconnect` | PgBouncer | 0.80 (0.75-1.00) | 35 | 33 | 0.1 |
| `reconnect-far` | PgBouncer | 0.68 (0.66-0.69) | 128 | 92 | 1.1 |
| `flood-table` | No flood | | 144 | 6.2 | 0.8 |
| `flood-tenant` | No flood | | 119 | 11 | 0.7 |
| `flood-role` | No flood | | 157 | 9.9 | 0.6 |

A run lasts 8 s, which bounds the longest wait. PgBouncer starves roles too, so its rate in `many-roles` is that of the few that it serves.
On four cores a flood also takes the quiet clients' own CPU, so those rows overstate the node's part.

## The seeded comparison

`TestUnlikeClientsGetWhatTheyWouldAlone` gives each client a twin on an equal database. No client's rows concern another, so replies can be compared byte for byte while all run at once.

- Its first form cost 40 s of CPU for a seed, mostly for logins. Ten clients, and four tables for each seed, cost about five.
- Rows that are merely sent together seldom meet in a flush, so each third round waits behind a `PAUSE`.
- Two differences were not the node's. `ParameterStatus` comes in another order, and a direct session keeps the text of a float constant in a function's plan after `extra_float_digits` has changed.
