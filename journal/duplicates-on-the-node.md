# Finding duplicates on the node

## The problem

With 1% bad rows, the probe for keys, the claims and the replays are a third of the primary's CPU. Nodes scale out, and it does not. [A node's own memory of keys](recent-keys.md) had lost, since a duplicate may come through another node, or be old.

## Designs

All three only choose which rows are replayed, probed for or simply copied. The index still refuses each duplicate, so a wrong hint costs a rollback and changes no answer. [The patch](duplicates-on-the-node.patch) has them, behind switches, against `6368af3d`. It has had no review, and its datagrams are not authenticated.

| Design | How |
|---|---|
| Marks | Each flush sends its keys' hashes to the other nodes in a datagram. A key that any node has lately sent is replayed. That takes the place of the claims |
| Marks and floors | A floor is the least value of a key's last column that a probe has lately found to be new, for one value of the others. A key above it could only be a recent one, so it needs no probe either |
| The same without peers | No datagrams |
| Cheaper replays, as a bound | No test for a reload ahead of a replay, and no check behind it |

Each part keeps an account of the rollbacks and needless replays that it causes, and turns itself off when they cost too much.

## Measured

PostgreSQL 18, saturated. The variants of a line took turns every 0.5 or 0.6 s in one run. Cells are the server's µs for a row. Two nodes on four busy cores, with 0.5% duplicates of one kind:

| Duplicates | Probe and claims | Marks | Marks and floors | Rows that then had no probe |
|---|---|---|---|---|
| A client's own last key | 28.1 | 25.4 | 22.8 | 86% |
| Another client's recent key | 26.3 | 24.1 | 21.4 | 87% |
| Old keys | 28.1 | 27.9 | 24.5 | 86% |
| Old keys that are random UUIDs (history seed 5) | 42.7 | 44.0 | 42.6 | None |
| Keys that race on two nodes | 28.0 | 28.7 | 27.2 | None; it turned itself off |
| All kinds, without peers | 31.8 | 31.0 | 32.0 | None; likewise |

Three nodes and 8 quiet cores, with the usual mix of bad rows. A cell has the µs, and then thousand rows/s or the p99 inside the node:

| Load | Probe and claims | Marks | Marks and floors | Cheaper replays |
|---|---|---|---|---|
| Reference, saturated | 32.3; 211 | 32.9; 210 | 29.4; 223 | 33.2; 207 |
| Reference at 140,000 rows/s | 36.1; 12.7 ms | | 32.1; 10.5 ms | |
| Seed 5, saturated | 53.7; 124 | | 51.3; 131 | |

Rollbacks rose from 0.1% of the flushes to 0.5 and 0.6% when saturated. Every audit was clean.

## The choice

**The probe and the claims stay.** Floors save a tenth of the server's CPU on the reference, but only 6% in rate. They do little or nothing for random keys or for races, and nothing without peers. For that the nodes would need a channel that they do not have:

- It must be authenticated and secret, since the hash of an email address gives the address away.
- Each node hears every other's keys, so a node's work for a row grows with their number. These runs had three, on loopback, where a datagram always beats a prelude.
- Each node keeps 72 MB of marks and floors.

We had expected the claims to be worth 5% by themselves, as an earlier bound had shown, and cheaper replays 3%. On quiet cores neither showed.

## The limit

Without the probe and the claims a reference row would cost about 28 µs, with the server 84% busy: some 240,000 rows/s where these runs had 211,000. What is left is the `COPY`, the bad rows' own statements, and 1% of other work.
[The earlier profile](above-a-copy.md) has their shares. A design with one round trip [has lost too](cost-of-a-flush.md#one-round-trip).

With 5% of explicit transactions the rate is half: 93,000 rows/s against 181,000. Merged rows are not the cause. On four busy cores they still cost 31 µs each, and a transaction cost 700, where 0.7 of the rate allows about 330.
Those transactions make no claims, so on 8 cores their races also rolled back 2.3% of the flushes.
