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

## Without hand-set numbers

A Deployment's pods have no fixed numbers or addresses. Nodes already show their budgets in `application_name` and read each other's every second.

| Option | Verdict |
|---|---|
| Relay cancels by `NOTIFY` | It needs a commit when the database may be stuck, any role can listen for the secrets, and a standby has none |
| Resolve a DNS name, and send each unknown key to all | Kubernetes only, and n - 1 connections for each packet again |
| Take each node's address from `client_addr` | The first plan. But pods commonly reach an outside database through a NAT, which is what the server sees |
| Claim a number by an advisory lock | A node must take clients' console logins, and keep its number, while no server answers |
| **Show a drawn number and the node's own address in the name** | Chosen |

The name has 63 bytes, of which the budget takes 47. An IPv4 address and port take 8 in base64, inside the word that older nodes read as
the instance, so a mixed fleet still shares its budget. IPv6 does not fit, and falls back on `client_addr`.

Numbers need not be unique for cancels: a request goes to every node that shows its number, and the secret decides. They must be for
`pg_terminate_backend`, which has no secret and is refused otherwise. So a node with no client draws again if its number is taken. Only two that
start within one count of each other, and draw alike, stay namesakes.

A node that has just started is in nobody's list yet. An unknown number therefore asks the server again, at most 20 times a second however many ask.
