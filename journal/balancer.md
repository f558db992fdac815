# Keeping a node's death a reset behind HAProxy

## The problem

When a node dies with a batch in flight, its clients must see a TCP reset. lib/pq takes an orderly close for a stale
connection, sends the insert again on another, and reports success. Sessions therefore run with `SO_LINGER` 0. A balancer
ends TCP on both sides, so what the client sees is the balancer's choice.

The test holds back the `ReadyForQuery` of a committed flush, kills the node, and counts the rows in a table with no key.

## What was tried

HAProxy 2.6.12. The counts of 50 come from a small socket server that resets after one exchange.

| Option | What the client saw |
|---|---|
| Defaults | 50 of 50 orderly closes |
| `option nolinger` in the frontend | 50 of 50 orderly closes; lib/pq stored 2 rows and reported success |
| The same, plus the backend's `nolinger`, or `abortonclose`, or splicing, or `timeout client-fin 1ms` | 50 of 50 orderly closes, each |
| nftables rewrites the FIN into a reset | The test machine's kernel left the packet unchanged; 50 of 50 orderly closes |
| nftables drops every FIN without PSH, with `nolinger` | 50 of 50 resets, but refused logins and drains lost their last message |
| **nftables drops every FIN of at most 100 bytes, with `nolinger` and `timeout client-fin`** | 1 row and a reset; refusals, cancels and drains arrive |

The first guess, `option nolinger`, was written into the example before it was tested, and was wrong. HAProxy's source
shows why: it calls `shutdown` on the client's socket before `close`, unless that side has itself failed or timed out, or a
rule drops it. So the reset that `nolinger` causes comes after a FIN, and the client never sees it. The development branch
reads the same, but was not run.

The second wrong guess was that a FIN which carries data has the PSH flag. Such packets were dropped too, so the rule goes
by length. Once a FIN can be dropped, a half-closed connection never ends for the client, which would hang a cancel request;
`timeout client-fin` ends it.

Not built: a Lua filter that writes an error to the client when the node's side fails. If the node dies in the middle of a
row, the injected bytes complete that row, and a streaming driver hands the application a corrupt value.

## Under load

60 lib/pq clients, three nodes, 15 kills a run:

| | Inserts | Reported as failed | Stored twice |
|---|---|---|---|
| Without the rule, one run | 35,068 | 6 | 120 |
| With it, three runs | 33,951 to 36,626 | 416 to 454 | 0 |

A rolling restart by SIGTERM, with `drain-delay` 3s, failed none of about 40,000 inserts in each of three runs.

## What remains

- The limit of 100 bytes [let a close through in the middle of a long reply](bugs/close-within-a-long-reply.md), and is gone.
- A cancel request's own connection [ended with a reset](bugs/cancel-behind-haproxy-was-reset.md), and is now exempt.
- Nodes in the connection string, or a balancer that forwards packets and does not end TCP, need none of this.
