# Unix sockets, balancers and replication

Each of these looked like plumbing, and each had a way to give a wrong answer or to let a stranger in.

## A Unix socket has no `SO_LINGER`

lib/pq sends an insert again if its connection ends in order, so a node's death must reach clients as a reset. On TCP,
`SO_LINGER` 0 does that. On a Unix socket Linux resets the peer only if input is unread when the socket closes. With plain reads, a
killed node's two waiting clients both saw an orderly end.

So each read peeks, and leaves its last byte in the socket until the next read, which comes after the reply. That costs two more
system calls for each request, and such clients are never docked. Keeping a byte unread at all times would be simpler to argue, but
the byte holds its whole buffer against the sender's limit, and a sender with a small limit could wait for ever. We reasoned that and did not try it.

## The PROXY header

- It is required from listed balancers. Were it optional, a client behind a balancer that does not send one could send its own.
  The exception is a cancel request, which other nodes forward directly and which proves itself by its key.
- A header that names a loopback client, or none, leaves the balancer's address in force. That client is on the balancer's machine, and
  default rules trust only the node's.
- The library reads ahead through a buffer, whereas a login must not: bytes sent in the clear could pass as encrypted. So the node
  finds the header's end itself, and the library parses it.

## Replication

| Option | Why not |
|---|---|
| Relay the login too | The server sees the node's address, so its `trust` for that would admit anyone. With TLS on both sides, SCRAM's channel binding fails |
| Check the password by an ordinary login | A standby's role often may open nothing but replication connections |
| **The usual checks, with trial logins made as replication connections** | Chosen. Trials run one at a time, so strangers cannot use up `max_wal_senders` |

The server reads `replication=f` as an ordinary login. A node that took every unknown value for physical replication would
have matched the wrong host rule, so it accepts a list of spellings and sends the server its own.
