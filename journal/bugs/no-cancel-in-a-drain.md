# A statement cannot be cancelled in a drain

Case: `wrong-statement-cannot-be-cancelled-in-a-drain`, which is open. Found by a model testing how sessions end.

**How it shows.** A driver gives up on a statement behind a lock while its node drains. The cancel finds the port closed, and the statement goes on to commit or to `drain-timeout`.

**Cause.** The drain begins by closing the listener, and a cancel comes to the same port as a login.

**Tried, and undone.** Both made the case right on 15 and 18, also for a client of an older process.

| Attempt | Why not |
|---|---|
| Keep the port while any transaction is open, and refuse logins with 57P03, as a smart shutdown does | That is so in every drain under load, just when the other clients connect again |
| Have it open, or open it again, only while a statement has lasted for 100 ms | With one slow query under way, asyncpg with two nodes listed got `CannotConnectNowError`. It tries its next host only after a closed port, and on 0.3.0 it connected. Nor can another program bind the port meanwhile |

A node learns what a connection is for only after it has accepted it. So each way fails logins of plain use in a rolling restart.

A third attempt looked for a way to turn a login away after which both drivers try their next host. A stand-in for the port showed that none of these does, with asyncpg 0.27 and libpq 15:

| The port answers | asyncpg goes on | libpq goes on |
|---|---|---|
| The first packet, with a reset, a close or 57P03 | Yes | No |
| The startup message, with a reset | No | No |
| The startup message, with 57P03 | No | Yes |

Their first packets are the same. Left to try is relaying such logins to another node, which a lone node cannot do, and which would cut those sessions at the drain's end.
