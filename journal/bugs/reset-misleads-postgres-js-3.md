# A reset misled postgres.js 3

Case: `loss-killed-node-confirms-a-postgresjs-insert-that-never-ran`. Found by a model testing how sessions end.

**How it showed.** An application repeats a failed insert at once. After four kills of its node, 16 of 8,180 confirmed inserts were missing. postgres.js 4.4 lost none.

**Cause,** by the driver's source. After a socket's error it rejects nothing at the close. A statement that was issued between the two stays current, and the next login's ReadyForQuery confirms it.
A killed node can leave only a reset or a close, and must choose beforehand. It chose the reset, since [lib/pq resends](clients-resend-by-themselves.md) after a close.

**Fix.** postgres.js gets the close, as from a killed backend. Then none of 8,100 was missing.

Its `application_name` would not do to know it, since applications set their own; both runs did. The order of its startup parameters does. lib/pq can come in that order too,
but always sends `datestyle`. Any other client that is mistaken for it gets what a server would give.

**Left.** The kernel resets a connection whose input was unread at the death, as it does for a backend. So does [the first port of the HAProxy example](../endings.md).

**Tried for that** (`hang-killed-node-resets-a-postgresjs-client-that-pipelines`): reading all input ahead. The best that could give was measured with a Go program of 40 MB that only reads and discards.
Ten connections sent it 4,000 messages a second, and it was killed 30 times: 288 of the 300 connections were reset. A dying process stops reading before its sockets close, and no option of a socket prevents the reset.
A backend of PostgreSQL 18 that is killed with a query unread resets its direct client too.
