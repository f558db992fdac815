# A prepared statement's literals are read at another time (open)

**Found by:** an earlier test of 0.1.0 (the first two parts of `wrong-prepared-literals-are-read-at-another-time`).

**How it shows:** A prepared `'now'` changes between transactions. After `SET TimeZone` and DDL on its table, a prepared time keeps the old zone.

**Cause:** The server reads literals at the Parse, and again whenever the statement is invalidated: by DDL, `ANALYZE`, or an overflow of its
queue of such messages. The proxy parses in each lease, with the settings of the first Parse.

**Why it is not fixed:** Only a backend that keeps the statement knows whether it has been invalidated. These were weighed, and none was built:

- Writing the time into the text needs the literal's type, which the server does not tell, and would keep the old time after DDL.
- Using the present settings mends the second part, and breaks the common case in which there was no DDL.
- Counting any DDL as an invalidation misreads the literal after DDL on other tables, and misses `ANALYZE`.
- Pinning the backend is exact. But drivers prepare every query for good, so one `'today'` in a query, even as plain text, would pin
  every client, and most would then get 53300.
