# A reset misled postgres.js 3

Case: `loss-killed-node-confirms-a-postgresjs-insert-that-never-ran`. Found by a model testing how sessions end.

**How it showed.** An application repeats a failed insert at once. After four kills of its node, 16 of 8,180 confirmed inserts were missing. postgres.js 4.4 lost none.

**Cause,** by the driver's source. After a socket's error it rejects nothing at the close. A statement that was issued between the two stays current, and the next login's ReadyForQuery confirms it.
A killed node can leave only a reset or a close, and must choose beforehand. It chose the reset, since [lib/pq resends](clients-resend-by-themselves.md) after a close.

**Fix.** postgres.js gets the close, as from a killed backend. Then none of 8,100 was missing.

Its `application_name` would not do to know it, since applications set their own; both runs did. The order of its startup parameters does. lib/pq can come in that order too,
but always sends `datestyle`. Any other client that is mistaken for it gets what a server would give.

**Left.** The kernel resets a connection whose input was unread at the death, as it does for a backend. So does [the first port of the HAProxy example](../endings.md#limits).
