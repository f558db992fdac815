# A storm of logins

## The problem

10,000 clients reconnect at once with TLS and SCRAM. The database must not notice, and connected clients must not stall.

`go test ./test/access -run XXX -bench Storm -benchtime 1x` does that from one process, while pgbench inserts 1,000 rows a second
over 200 other connections. The storm's clients derive their SCRAM key once; real ones spend a millisecond each on it, which
spreads a storm out. The proxy had 4 cores.

## The database

The caches of [logins.md](logins.md) were enough from the start. In all runs the node made 6 to 80 connection attempts and 7 to 80
look-ups. Both counts follow the storm's length, not its size.

## Connected clients

The guess was that the handshake's signature is the only cost that matters, so at first only that was limited, to half of the cores.
It was wrong. Go runs ready goroutines roughly in order, and 10,000 cheap steps fill the queue as well as a few dear ones.

These are single runs on a shared 32-core machine, whose load was 37 to 190. The bystanders' p99 before each storm was 15 to 105 ms, so
only the orders of magnitude mean anything. Where two figures stand, they are two runs.

| Pacing | Bystanders' p99, ECDSA, ms | The same, RSA 2048 | All logged in, ECDSA, s |
|---|---|---|---|
| None | 4,173; 5,865 | 15,158 | 7.7; 9.2 |
| Handshakes, on half of the cores | 603; 555 | some logins timed out | 14.2; 6.9 |
| 2 logins at a time, each counted for 2 ms at most | 100 | some logins timed out | 21.9 |
| 32 logins, for 32 ms | 88; 469 | 439; 3,285 | 4.0; 15.4 |
| **32 logins, and handshakes** | 162; 172 | 128; some logins timed out | 9.2; 13.6 |

A plain limit on logins under way would let a few silent clients block all others, so a login stops counting after 32 ms. That sets
a floor of 250 logins a second for each core, which with RSA could still fill a starved machine; hence both limits. Waiting in line
counts towards the login timeout. The runs that timed out had 30 s, and it is now a minute, as in PostgreSQL. The final build, at a
load of 180 to 250, admitted all 10,000 in 19 s with ECDSA and 33 s with RSA, at a p99 of 524 and 227 ms.

A cancel request skips the line, unless it comes over TLS, where it cannot be told from a login.

## At 70,000 rows a second

`carpoolbench suite storm` runs the same storm against three nodes of 4 cores, beside 4,000 busy TLS clients whose p99 is
otherwise under 10 ms. The aim was 25 ms. Each row below is six runs on 32 cores that ran nothing else, with the rows of a table in turn;
the host was noisy in the first runs. The measured time was 4 s, so most of it lies within the storm. "Cheap" clients have
`--pg-setting scram_iterations=1`, which makes up for their few cores: the storm then takes 2 s, and otherwise 3 or 4.

With a goroutine serving each busy client:

| Variant | p99, ms |
|---|---|
| The storm's clients share cores with the measured ones | 168, 75, 111, 69, 88, 71 |
| They have 6 of their own | 84, 39, 38, 35, 47, 50 |
| And are cheap | 38, 116, 69, 55, 51, 52 |
| And a login starts only once a yield returns within 50 µs | 58, 57, 81, 33, 37, 36 |
| Or a node starts 1,000 logins a second | 64, 60, 45, 52, 34, 57 |

So the benchmark was a part of it, and now gives the storm its own cores. The guess that the rest was a matter of pace was
wrong: logins at half the rate changed nothing. An execution trace showed goroutines waiting over 10 ms at two kinds of moment:

- **Garbage collections.** A login leaves about 50 KB of garbage, so a node collects up to four times a second, and marks for 25
  to 30 ms. Assists then take one or two of the 4 cores, beside the collector's own. Busy sessions most likely share in them:
  `crypto/tls` allocates for each record that it reads, and the least assist scans 64 KB.
- **The crowd's first rows.** The benchmark waits until all 10,000 are in, and then has each prepare and insert at the same
  instant. That puts 3,000 goroutines in a node's run queue, and is a seventh of a second's load.

With busy clients in the dock:

| Variant | p99, ms | Memory for each, KB |
|---|---|---|
| Shared cores | 109, 44, 52, 41, 62, 35 | 30-32 |
| Own cores, cheap | 90, 42, 42, 56, 40, 27 | 30-32 |
| And each inserts as soon as it is in | 43, 21, 26, 29, 20, 20 | 31-32 |
| And the heap gets 128 MB of ballast for the storm | 58, 23, 17, 20, 18, 27 | 52-58 |

The burst of first rows stays in the scenario, since removing it would only make the load easier. Ballast gains a few milliseconds,
at the price of memory just when a node is fullest, and was dropped. What helps is to keep logins and collections apart: when the
heap nears its goal during a storm, the next login collects, and the others wait. On a busy machine that had shown no gain. On the
quiet one, with own cores and cheap clients:

| Variant | p99, ms | Memory for each, KB | All in, s |
|---|---|---|---|
| 32 logins and 2 handshakes at a time | 52, 26, 30, 42, 42, 29 | 30-32 | 2.0-2.7 |
| 8 logins and 1 handshake | 42, 22, 37, 27, 48, 30 | 30-31 | 2.1-2.2 |
| **The same, and logins wait for collections** | 23, 32, 22, 21, 27, 22 | 25-28 | 2.2-2.4 |

So four runs of six meet the aim. In these a login counted for 32 ms at most. That is now 8 ms, which keeps the floor for silent
clients at 250 logins a second for each core.

## Against the cost of the cryptography

The next aim was a storm that takes at most twice its cryptography, with a p99 of 50 ms for the others. The benchmark now gives the node
4 of 16 cores, and divides by the time of the server's side of a handshake in memory, spread over those 4. Quiet machine, three runs each; the first line has 9 and 12.

| Handshakes at a time | RSA: s | Times its cryptography | p99, ms | ECDSA: s | Times | p99, ms |
|---|---|---|---|---|---|---|
| 1 | 19.6-23.0 | 4.0-5.2 | 7-25 | 5.3-6.5 | 4.7-6.1 | 7-49 |
| 2, and each yields first | 9.7-10.7 | 2.1-2.2 | 14-25 | | | |
| 3 | 7.1-7.7 | 1.3-1.6 | 58-124 | 4.1-4.4 | 4.0-4.3 | 16-40 |
| 3, and each yields first | 6.8-7.8 | 1.5-1.7 | 58-136 | 3.8-4.1 | 3.4-3.9 | 8-27 |
| The same with `GOGC=400` | | | | 3.5-3.8 | 3.3-3.7 | 33-61 |
| Or with 16 logins at a time | | | | 3.0-3.2 | 2.7-3.0 | 42-106 |
| **3, which yield and wait for collections** (12 cores of a shared machine) | 5.0-5.9 | 1.3-1.5 | 32, 41, 65 | | | |

So RSA meets the aim for time, and for the tail in two runs of three. ECDSA misses it for time. In its profile, of 8.6 s of CPU, handshakes have 4.0 (2.0 of that for the hybrid
key exchange), SCRAM's exchange 0.5, the session's start 0.5, the collector 1.1, and the bystanders about 1. Neither fewer collections nor more logins at a time came near the aim, and both cost the tail.

## Waiting for an idle core

Those storms left almost half of the node's CPU unused, so the limit was the pacing, and the benchmark had hidden its worst side. Its clients answer at once. A real one derives
a key and crosses a network, and holds one of the 8 places meanwhile. With a pause of 10 ms in each client, 5,000 logins took 5.5 s in place of 1.6.

More places had cost the tail, because Go looks at its sockets only when a core runs out of work, or else every 10 ms. While logins filled all cores, each step of
a connected client waited that long. So a costly step now first sends itself a byte through a pipe, and waits to read it. It thus starts when the runtime next looks at its sockets,
behind all that has arrived. That replaces the limit on handshakes, and allows 16 logins for each core. On a node that is never idle the wait ends after 2 ms.

5,000 logins, with the node on 4 cores of its own and the rest on 8, of a shared machine. A cell has each run; the first two rows alternated.

| Variant | ECDSA: s | p99, ms | With the pause: s | RSA: s | p99, ms |
|---|---|---|---|---|---|
| Before | 1.44, 1.55, 1.52 | 15, 31, 50 | 5.50 | 3.02, 3.15 | 18, 37 |
| **A pipe for each core** | 1.14, 1.18, 1.16 | 19, 25, 32 | 1.28, 1.45, 1.47 | 2.40, 2.62, 2.69 | 38, 27, 56 |
| One pipe for all, twice for each login | 1.51, 1.72 | 4, 9 | 1.68 | 2.96 | 15 |
| That, with the stack grown in one step | 1.62, 1.55 | 8, 4 | | | |
| And with `GOGC=300` | 1.56 | 37 | | | |
| One pipe, and logins do not wait for collections | 1.56 | 19 | | | |

One pipe gave the best tail, but left a core idle. The benchmark itself, with 10,000 logins, three times:

| Clients | s | Times the cryptography | The same for the node's CPU | p99, ms |
|---|---|---|---|---|
| ECDSA | 2.1 | 2.8-3.2 | 2.4-2.9 | 16, 13, 26 |
| ECDSA, with the pause | 2.7-3.0 | 3.7-4.0 | 2.7-2.9 | 12, 24, 13 |
| RSA | 4.4-4.6 | 1.2-1.3 | 1.2-1.3 | 14, 31, 29 |

So the tail is met, and ECDSA still misses the aim for time. The node's cores are now 85% busy, and no one part can give the rest. In a profile on a busy machine, for each 100 of
the handshake's own computing there were about 45 of collections, 45 of the login's system calls, 25 for the session's start and 17 for growing stacks; the last two overlap the others.
A key exchange without ML-KEM would be cheaper, but also weaker, and would lower the yardstick with the cost.

## Two bounds on what is left for ECDSA

In a further profile, the handshake had 46% of the node's CPU, sessions 12% with the bystanders', the collector's workers 10%, the scheduler 8%, SCRAM 6% and accepting 5%.
Two builds took out a whole cost each, to see whether a careful version could pay. 10,000 logins, the node on 4 cores, three alternating runs on a busy machine:

| Variant | s | Times the cryptography | The same for the node's CPU |
|---|---|---|---|
| Unchanged | 3.9, 3.4, 2.5 | 4.8, 5.0, 3.9 | 2.8, 3.1, 3.2 |
| No socket options for keep-alive, and no second watch on the handshake's deadline | 4.0, 3.1, 2.3 | 5.0, 4.1, 2.8 | 2.9, 2.5, 2.2 |
| No garbage collection | 3.7, 2.0, 2.3 | 5.0, 2.8, 3.5 | 2.8, 2.2, 2.9 |
| Both | 3.5, 2.2, 2.4 | 4.6, 3.2, 3.4 | 2.7, 2.6, 2.9 |

Each may save about a tenth of the CPU, which is within the noise, and no run reached 2. The bystanders' p99 was 11 to 41 ms. Neither was kept, and the aim stays missed.
