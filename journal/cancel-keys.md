# Cancel keys across nodes

A cancel request comes on a new connection, so behind a balancer with n nodes it reaches the right one only one time in n.
Under protocol 3.0 it carries 64 bits, a process ID and a secret, and nothing else.

| Option | Why not |
|---|---|
| Send every unknown key to all peers | One unauthenticated packet opens n - 1 connections |
| Keep the keys in the database | A cancel is most wanted when the database or the pool is stuck |
| Put the node's address in the key | It fits only 3.2's longer key, and a client could aim the node at any host |
| Take the node's number from its place in the list of peers | Editing the list renumbers nodes that are running |
| **Put a configured node number in the process ID** | Chosen. The secret keeps all its random bits |

These were weighed on paper; only the last was built.

- The node's number sits above bit 22 and starts at 1. Linux process IDs are below 2^22, so an application that passes its
  key's process ID to `pg_terminate_backend` cannot hit another client's backend.
- One bit marks a forwarded request, so a wrong list of peers cannot make a loop.
- A node hangs up on the requester only after the peer has hung up on it. libpq waits for that before its next statement,
  which a late cancel would otherwise hit.

## When `SO_LINGER` 0 is set

The plan was to set it at accept. But a reset can discard a refused login's error, and libpq reports a cancel request as
failed unless its connection ends in order. No insert can be under way before the login ends, so the server sets it then.

Closing the raw socket of a cancel request was not enough either: over TLS, libpq 18's `PQcancelBlocking` reported "unexpected
eof" although the cancel took effect. That connection, unlike a session, is closed through its TLS layer.
