# Forwarding rows to an owner

**Problem.** Each node merges only its own clients' rows, so more nodes mean smaller batches. With 1% bad rows, 16 nodes of
0.1.0 reached 52 to 61% of the rate of three. In a prototype, independent nodes with a better rule for batches reached 81%, and
nodes that sent their rows to one owner 91%. It had no failures, so both designs were built and compared with them.

## The design

`internal/forward` wraps a session's `merge.Client`. It is off unless `forward-peers` and `forward-secret` are given.

- **Owners.** The nodes form a ring. A table's OID picks a place on it, and the owner is the first node from there that answers. An
  upsert's key adds one of four offsets. Views need not agree, since any node may flush any row. Rows over 16 kB, and forms that
  the client's own node, their origin, has not planned yet, stay there.
- **Links.** One TLS 1.3 connection, opened on demand, carries all rows from an origin to an owner. Each write takes all that has
  gathered. Both ends derive the same certificate from the secret and trust no other. The owner needs no goroutine for a row.
- **Rights.** The plan was to send the client's SCRAM key. That proved needless: behind a balancer the owner has clients of every busy
  login itself. The origin sends a keyed digest of database, role, password and defaults. The owner takes the row only while it has
  a client with that digest, and otherwise gives it back. Both nodes must also name the same run of the primary.
- **Outcomes.** The origin flushes a row itself only if the row never left, or the owner says that it is not stored. Cancels and
  timeouts are passed to the owner. After 100 ms of silence a link takes no more rows. When it breaks, or after 5 s of silence, its
  rows get 08007. Until then they wait, whatever their `statement_timeout`.

It is 1,250 lines, with 105 in other packages of the proxy and 465 of tests.

## An expiry does not make a row safe to send again

The plan was to give each row an expiry on the server's clock, and to send it again once that had passed. It was not built. An expiry
shows that the row cannot commit later, not that it has not committed already: the owner may have stopped between its flush and its
answer. The origin cannot tell those rows from the others, and a table need not have a key to ask by. To tell, the owner would have to
announce its transaction's ID and hear back before each commit, which adds two hops to every flush and lets a paused origin hold it.

An expiry would only keep a row from committing after its 08007. That is allowed, and it is what happens: when an owner resumed,
96 to 99% of those rows were stored.

## What one node's failure costs the others

Three nodes, 600 clients, 5,000 rows/s with 1% bad, PostgreSQL 18 without `fsync`, on a busy machine. The node that had merged the most
rows fails. The figures are for the 400 clients of the other two, in three runs. Every audit was clean.

| The node is | Independent: errors | Longest wait | Forwarding: clients with 08007 | Stalled over 0.5 s | Longest wait |
|---|---|---|---|---|---|
| Drained | 0 | 5-31 ms | 0 | 0 | 29-90 ms |
| Killed | 0 | 21-49 ms | 31-156 | 0 | 29-94 ms |
| Paused for 1 s | 0 | 7-37 ms | 0 | 382-400 | 1.0-1.1 s |
| Paused for 7 s | 0 | 18-57 ms | 380-400 | 380-400 | 5.2-5.3 s |
| Cut off for 7 s | 0 | 34-46 ms | 361-400 | 400 | 5.3-5.8 s |

Each of these clients sends every 120 ms, so nearly all have a row at the owner before its silence is noticed. No limit on silence
avoids the choice: a short one turns each pause of the owner into errors, and a long one stalls everybody for as long. The errors from
a kill are the rows that were under way, so they grow with the rate.

```sh
go test ./test/forwarding -v -run 'UnderLoad/./returning' -parallel 2 -args -rate 5000 -clients 600 [-independent]
```

## Speed

```sh
carpoolbench run --no-ceiling --no-bulk --proxies 16 --warm-up 5s --rate 70000 --saturate [--forward]
```

8 database cores, 4,000 clients, 1% bad rows, three alternating runs of 3 s. Forwarding had `GOMAXPROCS=4`, since the owner does most of the work.

| Load | Independent | Forwarding |
|---|---|---|
| 3 nodes, saturated: thousand rows/s | 186, 206, 232 | 171, 167, 192 |
| 16 nodes, saturated | 149, 168, 176 | 165, 171, 195 |
| 3 nodes at 70,000/s: p99 ms; database µs a row | 8.2-10.0; 28-32 | 7.3-10.9; 24-28 |
| 16 nodes at 70,000/s | 21-23; 40-43 | 11-17; 25-32 |
| The same: proxy µs a row | 110-115 | 140-144 |
| Skewed counters on 3 nodes: thousand rows/s; p99 ms | 68-72; 225-760 | 87-139; 167-2,886 |

So forwarding loses nothing to more nodes, but its best is below the best of three independent ones. Later changes to the
[batch rule](batch-size.md) and to [hot keys](hot-keys.md) are not in these figures.

## What failed

- An owner that drains withdraws the rows that wait for a lock, by cancelling them. The server's 57014 then reached a client that had
  cancelled nothing. Such a row now goes back to its origin.
- Silence was first counted from the last answer to a ping, which a busy owner sends behind the rows before it. Any message counts now.
- Both the origin and the owner must plan each form, so a load with many tables and roles starts more slowly.

## Decision

We kept independent nodes. Forwarding is in commit `58dff09`, and the next removes it. Forwarding saves the database work where many nodes share a moderate load, but so does running three nodes
in place of 16. Its price is that one node's failure reaches nearly every client of its tables, as a stall of seconds and then an
uncertain outcome, which is the answer that applications handle worst. Independent nodes gave the others no error and no stall.
