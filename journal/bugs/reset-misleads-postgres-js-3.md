# A reset misleads postgres.js 3 (open)

Cases: `loss-killed-node-confirms-a-postgresjs-insert-that-never-ran` and `hang-drain-behind-haproxy-wedges-a-postgresjs-pool`. Found by a model testing how sessions end.

**How it shows.** An application repeats a failed insert at once. After four kills of its node, 17 of 6,712 confirmed inserts were missing; postgres.js 4.4 lost none.
Behind the HAProxy example, where a drain ends in a reset too, five of eight pools never answered again.

**Cause,** by the driver's source. After a socket's error it rejects nothing at the close. A statement that was issued between the two stays current, and the next login's ReadyForQuery confirms it. The node never sees that statement.

**Why it is open.** A killed node can leave only a reset or an orderly close, and must choose beforehand. After an orderly close [lib/pq sends a stored row again](clients-resend-by-themselves.md), with no help from the application.
A login does not reliably name its driver. No change was tried.
