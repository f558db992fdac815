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
