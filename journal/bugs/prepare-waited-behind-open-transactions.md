# A Parse waited behind open transactions

Case: `hang-prepare-waits-behind-open-transactions-and-stalls-pgbench`. Found by a model that followed up an unexplained stall.

**How it showed.** `pgbench -M prepared` with 600 clients and three scripts stalled for 30 s, and its clients got 53300: three runs of three.

**Cause.** Its thread blocks in `PQprepare`, which waited for a backend. All were held by transactions that the same thread had to end.

**Fix.** A Parse with only a Sync behind it has a queue of its own, which may have one of the places that are kept for logins without a backend. Four runs of four then passed.
The case now holds the transactions open itself.

**Cost.** A Parse that waits for a migration can hold such a place. So two of them, and half, are never given to one.

**In a small budget.** Below 36 there are only those two. There, once any client has sent such a Parse, one of the clients' own places is kept for the next, at the cost of one open transaction.
With 60 clients on 8 and on 24 backends, pgbench stalled in four runs of four before, and in none after. The test is `hang-pgbench-stalls-in-a-small-budget`.

**A node's first such Parse** found no place kept, nor did any where clients have fewer than four: `hang-prepare-waits-behind-open-transactions-in-a-small-budget`.
Always keeping one would take a transaction from every small node. Now it may borrow the place of a login without a backend. It is first tried there with a `lock_timeout` of 1 ms, and if that fails, gives the place back and queues as before.
So a migration cannot keep that place from another role, which the case checks too. That costs a round trip in a full pool, a second line in the server's log for a bad statement, and a connection for a blocked one.

That also mends `hang-another-roles-idle-login-takes-the-place-that-is-kept-for-a-prepare`, found by a model testing clients: the kept place was promised to a role that logged in later.

**Left.** A Parse that cannot be tried so, for an array or a clock word in its text, can still wait in those two cases. A Parse with a Describe waits like any statement; lib/pq sends each query so. Below a budget of 6 there is no spare place.
