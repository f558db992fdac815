# Upgrading a node that has no balancer

## The problem

A drain ends each client between two statements, and its next one fails. With no balancer there is also a moment in which nothing listens.

## The options

| Design | Why not, or why |
|---|---|
| Pass each client's socket and state to the new process | `crypto/tls` cannot export a connection, so TLS would need a record layer of our own. A session's state would become a format that all later versions must read, and a pinned client would have to take its backend along. Not built |
| `SO_REUSEPORT`, and a second node | Closing a listener resets the connections in its queue. Cancel requests, the console and `PAUSE` reach one of the two at random. Not built |
| cloudflare/tableflip | Read, and not used: it refuses an upgrade while the previous process lives ("parent hasn't exited"). A pool may keep a connection for weeks. It also changes the main process, which ends a container |
| **The first process stays as a keeper, and starts each new binary as its child** | Chosen. systemd, a container and the test harness all see one process ID and one exit status. If the newest dies, an older one can accept again |

The price is that a connected client stays on the old code until it reconnects or `FINISH UPGRADE` drains it, and that the keeper's own code changes only with a restart.

The processes talk by HTTP/2 over socket pairs. `net/rpc` cannot cancel a call, and a cancelled `PAUSE` must not go on to end transactions.
At first a lone process ran its console's commands by that path too. On a busy machine a test's 20,000 commands then took over a minute, so it now calls itself.

## The budget

Halving `max-backends` would take half of the room from the process that still has all the clients. So a new process starts with 4, and room then
moves to where statements wait. A process gets room only after another has reported that it has closed those backends.

## Traps

- A listener's `File` method gives a descriptor that `os/exec` turns blocking, for every process that shares the socket. The sockets are copied with `fcntl`.
- systemd and a terminal signal every process, and the keeper passes signals on. Counted plainly, one SIGTERM would be two and cut the drain short. Each process counts its own, and the highest count holds.
- A restarted node forgets which timelines it has seen. An upgrade would have done that silently, so the new process inherits them.

These three were found by reading, before the first run.

## Measured

PostgreSQL 18 on 12 cores of a shared machine. Every audit was clean.

| `carpoolbench` | Failed statements | Otherwise |
|---|---|---|
| `faults --only "node drained" --clients 1000 --rate 10000` | 1,078 in 3 restarts | |
| `faults --only "node upgraded" --clients 1000 --rate 10000 --repeats 12 --faults 24` | 0 in 24 upgrades | Half of the clients reconnect after each; the longest wait was 510 ms |
| `run --cores 3 --proxies 1 --no-ceiling --clients 2000 --rate 12000 --warm-up 5s --duration 8s --every 1s --event upgrade` | 0 | It took 93 ms. The p99 of a second was 21-30 ms before, and 9-34 from then on |
| The same with `--tls --scram --max-backends 24` | 0 | 262 ms; 12-14, then 10-25. No sample had more than 24 backends |
| Both at `--rate 25000`, which was already too much before the upgrade | 0 | 261 and 708 ms |

An upgrade costs the old clients 4 of `max-backends` while the new process is idle. A keeper without clients held 33 to 36 MB.

**From 26056ac.** Three nodes of that release had 1,500 clients at 20,000 rows/s (`run --database .. --proxy ..`). Each in turn got SIGTERM and was started
again with this build; then all three got SIGUSR2. The audit found all 472,926 acknowledged statements right. The drains ended 2,360 statements,
which the benchmark counts as uncertain, and none of them was stored. The upgrades ended none.

**Not run:** systemd itself. `systemd-analyze verify` accepts the unit, its filter lists the system calls that an upgrade needs, and a test signals all processes at once, as it would.
