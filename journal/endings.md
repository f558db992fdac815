# How a connection ends

## The problem

One ending had to suit every driver. lib/pq resends after a close, so a dying node resets its clients. postgres.js 3 confirms unsent statements after a reset.
A reset can discard replies, so a living node delayed its close by a guess at its client's speed, and asyncpg lost slots in that gap. Seven known cases came of that.

## What changed

| Ending | Now | Why not simpler |
|---|---|---|
| The node dies | A reset, but [a close for postgres.js](bugs/reset-misleads-postgres-js-3.md) | A close for all but lib/pq would double the rows of any other client that resends after a close |
| A FATAL error | The close follows in 10 ms, unless a success is still to be sent | With no gap, HAProxy under our firewall rule drops the error with the close |
| A drain | The guess at a reader's speed applies only behind a balancer | See below |
| A backend is lost, and the client has all its results and waits for its Sync | [08007, but a reset for libpq and postgres.js](bugs/crash-at-commit-reset-a-pipeline.md) | psycopg 3.2 stays in pipeline mode for good after any error there |
| A backend is lost behind a statement's error | The status is worked out from where the error came | It used to count a `COMMIT` that the server had skipped |

A reader of 5 MB used to get 57P01 for 27 s from a draining node. With no balancer it now gets two errors in 0.12 s, and moves on.

**How a node knows of a balancer.** The plan was to go by `proxy-protocol-from`. But the HAProxy example does not send that header unless it is told to, and
installations that follow it must keep their replies. The example does ask for `drain-delay`, whose only use is a balancer. So either counts.

## What was tried and kept out

| Option | Outcome |
|---|---|
| No guess anywhere | Behind the HAProxy example, a committed `UPDATE` delivered 1,344 of its 2,000 rows and then a reset |
| No answers to a pool's clean-up on an ending session | In a drain, 20 of 40 asyncpg clients got an error for a stored row |
| Pass every loss of a client's own backend on, with no reply of ours | Not built again: as FATAL or a close, [lib/pq and Laravel stored two rows](drivers.md). ERROR 08007 and ReadyForQuery stay wherever a statement is still unanswered |
| Drop HAProxy's closes only just after a node's reset | Judged on paper. A node whose machine dies sends no reset, and lib/pq would resend |

## Limits

Both happen with no node too.

- **Laravel** stores a row twice after any lost connection. With a relay that cuts its link to the server behind the commit it stored 2 rows, through a living node 1, and through a killed one 2.
  [Nothing that a dead node can leave](bugs/clients-resend-by-themselves.md) stops it.
- **postgres.js 3 behind anything that resets,** as the first port of the HAProxy example must for lib/pq's sake. The example has a second port, which passes closes on.
  There, three rolling restarts left all of 8 pools working; on the first port five had hung.

## Still open

Behind a balancer, a client that has read much, and ignores two FATAL errors, still waits for the close until its time to read is over. The node cannot tell it from one that sends without reading,
whose reply the balancer's reset would cut off; [closing on it was tried and undone](bugs/drain-refused-a-reader-for-half-a-minute.md).
Counting only the replies to writes would not help, since a write's reply queues behind the reads before it (judged on paper).
