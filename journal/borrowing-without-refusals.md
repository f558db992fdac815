# Borrowing without refusals

## The problem

A single statement could [borrow a backend](lent-backends.md) that had logged in with other startup parameters. Its proof was confirmed behind it, and it could not run again.
So whenever that was in doubt, it got 40001: for any deployment of a function, for a large migration in another database, and for a look-up that failed in a fault.
A direct connection gets none of those. The fault campaign met 19 in one run.

## The options

| Option | Verdict |
|---|---|
| Let the statement stand when in doubt | A rare wrong zone or schema, in silence |
| Lend only to statements that run no code | The proof may be old. The first write after a `CREATE TRIGGER` has run that before anything tells |
| Verify between the Bind and the Execute, and move if in doubt | Judged on paper. It is exact only without code, and partitions are locked later. It needs a second way to take back a client's messages |
| Lend nothing | Each read would cost a login, where sets outnumber backends. And after a change of password, clients whose own backends have gone would be ended |
| **Lend only to what has a way back** | Chosen |

A flush never borrowed in this sense: it runs only what resets nothing, and a row that it cannot confirm runs alone. A convoy is the same for reads. It is rolled back,
and a read that it cannot confirm goes to a backend of its client's own kind. So while backends are lent, each read that may ride does, even if it is the only one.

A statement that passes through still borrows if the server refuses its client's login. There the choice is between a rare 40001 and a sure end of the session.
The pause in lending after such a refusal is gone, and so is the ledger's way to divert waiting requests.

## The price

Writes that do not merge, and reads that do not ride, now cost what transactions did already: a login, where more sets are busy than there are backends.
`carpoolbench tenancy --small`, with all on three cores of a machine whose load was 100 to 200, so rates swung by a factor of two. Two runs each, in turn, of 6 s after a cold start of 4. All audits were clean, and no client had an error.

| 250 tenants with their path at login | Build | Requests/s | p99, ms | Logins |
|---|---|---|---|---|
| 1% each of reads, transactions and bad rows | Before | 2,492; 2,663 | 345; 293 | 210; 236 |
| | After | 2,403; 1,837 | 554; 1,617 | 246; 262 |
| 20% reads | Before | 1,659; 2,047 | 876; 691 | 39; 39 |
| | After | 743; 1,490 | 3,451; 1,798 | 187; 204 |

98 to 100% of the inserts merged in all of them. We take the logins of the last row for reads that outlasted a convoy's limits on that machine; that was not traced.

In the fault campaign, with unlike clients on 24 backends under DDL, reloads and terminations, this 40001 came 20 times before and never after. That is one run of 100 s each. Both were starved of CPU, and refused about 90 inserts after 30 s.

**A wrong guess:** our first form kept the convoys' rule that a text rides only once it has come twice. Each tenant has its own lane, so each of its texts cost a login first: 300 to 360 in that load.
