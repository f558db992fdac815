# A prepared statement's literals were read at another time (partly open)

**Found by:** an earlier test of 0.1.0 (the first two parts of `wrong-prepared-literals-are-read-at-another-time`).

**How it showed:** A prepared `'now'` changed between transactions. After `SET TimeZone` and DDL on its table, a prepared time kept the old zone.

**Cause:** The server reads literals at the Parse, and again whenever the statement is invalidated: by DDL, `ANALYZE`, or an overflow of its
queue of such messages. The proxy parses in each lease, with the settings of the first Parse.

**Fix:** A named statement with a clock word that its text types as a date or time pins its backend, while under a quarter of the pins are taken.
At first it took any free pin. A model testing sessions showed that sixty idle asyncpg connections with `'today'::date` then kept all of
them, so that nobody got an advisory lock (`wrong-queries-for-today-use-up-all-pins`).

A `'now'` differs at each reading, so its statement later came to take a pin before it is parsed, or else is refused with 53300. Many idle clients that keep such a statement can therefore
use up the pins. We tried the same for `'today'`, and went back: it reads the same until midnight, so the sixty clients would have got errors for nothing.

**Cost:** That client's inserts do not merge until the statement is deallocated.

**Still open** (`wrong-prepared-literals-are-read-at-another-time`)**:** Without a type, or for a day without room, the time is read again in each transaction, which the server may do too. And a literal keeps
its old zone after DDL. Only a backend that has kept the statement knows whether it was invalidated. These were weighed and not built:

- Pinning for every clock word. Drivers prepare each query for good, so one `'today'` as plain text would pin every client.
- Writing the time into the text. It would stay after DDL, when the server reads it again.
- Using the present zone. That breaks the common case, in which there was no DDL.
- Counting any DDL as an invalidation. That misreads the literal after DDL on other tables, and misses `ANALYZE`.
- Comparing versions of the statement's tables. The hint's versions leave out ordinary columns, so each use would have to ask the server. And it would still be wrong:
  directly, 20 of 20 statements took the new zone after an `ANALYZE` that found a new row, and after the creation of an unrelated schema.

Pinning for every statement with a string in it was built. With 24 backends, 3 of 20 clients then got the new zone after DDL, on 15 and 18, and those no longer merge. It was dropped.

**Test:** "a prepared time stays as it was until its statement goes" in test/sessions/testdata/plans.txt, `TestPreparedTimesLeaveRoomForOtherPins` and `TestPreparedNowTakesItsPinFirst` in test/sessions, and `TestLiteralScripts` in test/merging.
