# One backend for all of a role's listeners

## The problem

Workers often LISTEN for new work and then insert. LISTEN is session state, so the plain answer is to pin, and 4,000
such workers would need 4,000 backends. That option was not built.

## Decisions

- **One backend for each role and database, in the database's encoding.** The first version had one for each database and
  client encoding, and both halves were wrong: see [roles](bugs/roles-shared-a-listening-backend.md) and
  [encodings](bugs/notifications-in-the-wrong-encoding.md). Converting in the proxy would need the server's tables, and pinning
  clients of other encodings would pin every JDBC listener of a LATIN1 database. So the server is asked to convert.
- **A leased backend always listens on its client's channels.** A `LISTEN` takes effect only at a commit, so it is too late once a
  transaction turns out to call a function that unlistens. Sending it inside the transaction fails under a savepoint, and deciding
  by the hint fails when the hint is old. Always doing it costs four round trips a transaction, and leaves nothing to guess.
- **Every LISTEN makes a round trip,** even if the backend already listens on the channel. Just adding the client to
  the channel's set is cheaper, but hands it notifications that were committed before its LISTEN and are still in
  flight. The server sends all committed notifications before each ReadyForQuery, so the answer marks the exact place
  where the client's stream starts. The same fact lets a client get its own NOTIFY before its ReadyForQuery.
- **A lost backend ends its listeners' connections.** Reconnecting quietly would hide the gap, and applications rely
  on a broken connection as the sign to read the current state again.
- **A client that falls behind is dropped** when it is furthest behind and the node holds 256 MiB, beside [what is on disk](bugs/burst-of-notifications.md).
  Slowing the shared backend instead would let one open transaction stall every listener.
- **Each client's request is its own query.** Joining them would save little and let one client's failure be another's.

## Under faults

test/access/listen_test.go cuts and resets the shared backend's link, ends the backend behind a link that hides it, and replaces
a primary that keeps its sockets open. Listeners are told in each case: at once if idle or pinned, and otherwise after their commit.

## What went wrong

- After a refused LISTEN (a name that is not valid UTF-8), the clean-up sent UNLISTEN for the same name. That was
  refused too and taken for a broken stream, so one client's bad name disconnected every listener. A unit test found it.
- The first run with 4,000 clients stalled for 30 s and failed. A LISTEN that ran on a leased backend keeps that lease
  until the shared backend listens, and those leases had filled the pool, so the shared backend was never admitted.
  The pool now lets it borrow a reserved slot.
