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
