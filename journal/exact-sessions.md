# Differences that were documented, and are now gone

The manual listed ways in which a session differed from a direct connection. In several, a client silently got a wrong
value. A line in a manual does not help an application that was written for PostgreSQL, so each became exact, or an error.

## lastval after a failed insert

The client got the ID of its previous row, because a failed replay was not probed unless the session had asked before.

| Option | Outcome |
|---|---|
| Forget the values, so that the first call fails with 55000 | Free and honest, but an error where PostgreSQL gives a value. Not built |
| Always the `DO` block | 127 µs of the server's time for each bad row. Not built |
| Probe after the error (`bd67bb0`) | No probe if the Execute never began; the prepared one once that statement has failed with that SQLSTATE, and drawn, eight times running. Costs a round trip |
| **The prepared probe behind the replay, with the above to fall back on** | Chosen. That probe fails, into the server's log, for a row that is refused at Bind. But the proxy has mostly doubted a value of such a row, so those count apart |

Saturation on 32 cores, each pair alternately, in runs of 4 s. The machine was noisier for the second pair.

| Probe | Bad rows | Thousand rows/s | p99, ms |
|---|---|---|---|
| None | 1% | 219, 237, 249 | 30, 29, 26 |
| After the error | 1% | 252, 246, 235 | 25, 26, 27 |
| None | 10% | 175, 168, 176 | 34, 37, 34 |
| After the error | 10% | 153, 153, 150 | 52, 43, 44 |
| After the error, second pair | 10% | 120, 132, 153 | 90, 68, 53 |
| Behind the replay | 10% | 142, 144, 154 | 44, 43, 41 |

Exactness costs nothing that shows at 1%. At 10% it cost 12%, and saving the round trip mended the tail more clearly than the rate.

A value drawn under a role that may not read it was said to be forgotten. In truth `currval` then gave the one before.
It now fails with 55000.

## LISTEN in a transaction

The leased backend listens from the commit, and the shared one from a moment later. Copies were matched after a round trip
to the shared one, in the belief that the server sends all committed notifications before each ReadyForQuery. It sends
only those of which the backend has been signalled, and a notifier signals its listeners one by one. So the two streams
could end at different places. A new test with a steady stream of numbered notifications showed a second fault at once:
those on old and new channels came out of order, since neither stream held both.

| Option | Outcome |
|---|---|
| Keep unmatched copies, and drop the next equal ones from the shared stream | Equal notifications cannot be told apart, so it can drop a real one. Not built |
| Have the shared backend listen before the commit | Cannot know a function's LISTEN, and delivers what was sent before the commit. Not built |
| **Send a notification of our own, on a random channel that both listen on** | Chosen. All listeners read one queue, so it cuts both streams at the same place |

The leased backend also listens on the session's old channels, from its first LISTEN or UNLISTEN on, so its stream has the
whole order. The mark costs a transaction ID, and is sent only when a lease adds a channel. A LISTEN inside a function is
not foreseen: lending channels to every call that might listen would break `PREPARE TRANSACTION`. Its notifications come
once each, but those on old channels may overtake.

`pg_listening_channels()` inside a transaction block gave an empty list. A LISTEN lent at that point takes effect only at
the commit, and lending at every BEGIN would cost each listener's transactions two more round trips. It now fails with 0A000.

## Sequences with a cache

On one connection IDs rise, whatever the cache. Through the proxy a client got 1, 21, 2, since each flush backend kept its
own. A cache cannot be moved, and pinning would end merging. But a new cache always lies above all older ones, so a flush
now drops its backend's first, as passed-through transactions always have. That costs a round trip, on such tables only.

It also wastes up to a cache of values for each flush. An `integer` with `CACHE 1000` would run out after two million
flushes, which is hours, and then no insert would work at all. So it is done only where 10¹² caches fit. For smaller
sequences nothing is both exact and safe: there are more clients than backends, so a cache must be either shared, which
breaks the order, or thrown away. Dropping it only when a client of the batch has seen a higher ID would spare a lone
client, but on paper not a busy table, where some client nearly always has.
