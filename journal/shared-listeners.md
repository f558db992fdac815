# One backend for all of a database's listeners

## The problem

Workers often LISTEN for new work and then insert. LISTEN is session state, so the plain answer is to pin, and 4,000
such workers would need 4,000 backends. That option was not built.

## Decisions

- **One backend for each database and client encoding.** The role does not matter, since LISTEN needs no right. The
  encoding does: the server converts payloads for each backend, and converting in the proxy would need its tables.
- **Every LISTEN makes a round trip,** even if the backend already listens on the channel. Just adding the client to
  the channel's set is cheaper, but hands it notifications that were committed before its LISTEN and are still in
  flight. The server sends all committed notifications before each ReadyForQuery, so the answer marks the exact place
  where the client's stream starts. The same fact lets a client get its own NOTIFY before its ReadyForQuery.
- **A lost backend ends its listeners' connections.** Reconnecting quietly would hide the gap, and applications rely
  on a broken connection as the sign to read the current state again.
- **A client that falls behind is dropped,** at 32 MiB, or when it is furthest behind and the node holds 256 MiB.
  Slowing the shared backend instead would let one open transaction stall every listener.
- **Each command is its own query.** Joining them would save little and let one client's invalid name fail others.

## What went wrong

- After a refused LISTEN (a name that is not valid UTF-8), the clean-up sent UNLISTEN for the same name. That was
  refused too and taken for a broken stream, so one client's bad name disconnected every listener. A unit test found it.
- The first run with 4,000 clients stalled for 30 s and failed. A LISTEN that ran on a leased backend keeps that lease
  until the shared backend listens, and those leases had filled the pool, so the shared backend was never admitted.
  The pool now lets it borrow a reserved slot.
