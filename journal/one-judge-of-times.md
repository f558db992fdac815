# One judge of late times

It replaces the two judges of [time-of-arrival](time-of-arrival.md).

## The problem

The planner judged the statements that it could read, and a list of words judged the rest. Each left some keys to the other, and both took what they did not know for safe.
Models testing it found 18 silent losses, each in another spelling or behind a wait that counted as no hold. They also found two false errors, one for every job of pg-boss.

## Options

| Option | Result |
|---|---|
| Add the missing words | Done in each earlier round. Each brought new cases |
| After a stall, refuse each write that reads the clock | Nearly every write has a `DEFAULT now()`, and every job queue would fail at a pause |
| Refuse any condition that mentions a stamped column | Refuses leases, and so job queues |
| One judge, by columns, whose lists name what is harmless | Chosen |

`Verdict.Risk` in internal/plain serves sessions and plans. A plan asks once, if it runs code or has a clock that no flush can set back. A merged row that is too late goes to its session,
so there is one place that refuses, and it sees the values. The judge's answers are kept with the questions that it asked of the values.

## What real queues taught

We built a node that takes every write for held in a pause, and ran the real libraries through it. River's 59 statements went to the judge itself.
The first draft passed our own examples, and still refused these:

| Statement | Why | Now |
|---|---|---|
| River's completion of jobs; pg-boss's `fail` and `insert` | A subquery's results could be any name's, so one `now()` reached all columns | A result with a name goes on under that name |
| graphile-worker's `add_job` | So could a function's arguments, and `SELECT DISTINCT` hid which value went where | Each argument is followed by itself |
| pg-boss's `create_queue` | It executes SQL that is made at run time | Harmless if each such text begins a definition |
| pg-boss's cron | Its slot is `floor(epoch / 60)` | A divisor of 60 or more is a long unit |
| pg-boss 12's heartbeat and schedules | The result of its `job_now()` could be any name's | Only its callers get it |

Now nothing is refused of pg-boss 10.4, graphile-worker 0.17 and River 0.53. Of pg-boss 12.45, the periodic update of its statistics still is: it stores a watermark, and compares that with the clock.
These counts are no blind test, since we mended the judge by them.

## A stamp without a guard

Its guard may be on another node. A trial gave every stamp its arrival, but then a reader that polls by `updated_at` misses all that a pause has held, and that is far commoner.
So a stamp does as it would directly. Behind a lock it keeps its time, and after a pause or stall it has its flush's. If it meets a lock after a pause, it has the time of that meeting.
A column that this node has seen compared still gets the arrival in any case.

## A second run has a later time

A row that failed in a flush ran again as its client's text. So a duplicate got past its key, and a cancelled write beat a newer one. Now a held row with its time of arrival gets its verdict from a patient flush, which
passes on a duplicate's error and a cancel. After any other error its hold still counts, so one that is at risk may get 40001 in place of that error. A unit's duplicate still runs again.

## An even queue

No proxy can set back a transaction's time. Under a key in seconds, a reading that waits 0.3 s may take the next one's key, and equal holds do not prevent that.
So a write is refused if a half second of the server's clock has turned during its hold. The client's own backend reads that clock, at most about once a second for a node.
In the trial that raised the refusals of such inserts, with 150 clients on 16 backends, from 0.9% to about 5%. It is not applied to columns that keep some decimals, where any wait changes the key.
At first it also refused a lone client's first write on a new node. So a hold of under 100 ms counts only if somebody has queued meanwhile.
We tried that for any hold below `max-hold`. On an overloaded machine a crowd then waited long for logins, and 3 of 8 runs behind a lock lost 1 to 7 readings.

## What a second model found

Four cases, of which the judge had caused three: [pieced SQL and rounded variables](bugs/loss-held-call-with-pieced-sql-or-a-rounded-variable-is-no-longer-refused.md),
[plain inserts](bugs/error-plain-insert-that-names-its-table-twice-is-refused-as-late.md) and [queues](bugs/error-queue-whose-lease-is-in-epoch-seconds-is-refused-as-late.md).
These have lines in late.sql, and no case:

| Statement | Was | Caused by the judge |
|---|---|---|
| A guard with `BETWEEN now() - '1 day' AND now()`, or a span of `5 * interval '1 ms'` | Taken for a lease | No |
| `timestamptz(0) 'now'` in a key | Taken for exact | Yes |
| An update whose trigger only keeps its stamp rising | Refused | Yes |
| River's cancel, retry and completion | Refused, since the function of a partial index could get any value | Yes |

## Rows and their fields

A model that ran real libraries and the usual audit triggers found four kinds of plain work refused, all of which 0.4.0 served. Each packs the clock into a row or a list beside a key.
What the judge cannot follow is *loose*, so that any name may have it. One loose clock and one cast anywhere made every key a rounded time.

| Option | Outcome |
|---|---|
| List more functions and types that keep a time whole | Built. It made the short imitation of graphile-worker pass, and none of six statements on its real schema |
| Keep a loose clock from keys that are not times | Not built. `job_key := to_char(now(), 'HH24:MI:SS')` would be lost |
| Follow each field by its name, and list the ways in which it can be renamed | Built. A second model found four more ways in twenty minutes, each a silent loss |
| Follow each field by its name only where its statement has no star, and leave it loose elsewhere | Chosen. All six pass, and the key of seconds is still refused |

We had made the very mistake that this judge was built to end. Each narrowing needs a second reader who looks for losses.

## What is left

- A key of `timestamp(3) DEFAULT now()` counts as one in seconds, because of the default's cast. That errs toward refusing.
- A span that is a product with zero, such as `0 * interval '1 s'`, counts as a lease. So does a range with one bound in the past, tested by `@>`.
- The judge reads tokens and bare names. A clock that only chooses a branch of PL/pgSQL's `IF` reaches no key, and a lease whose span is shorter than the hold passes.
- A guard inside a C function is unseen. Such code is refused only if the database has a key with a time. To refuse it always would fail each volatile function of an unknown extension at every pause.
- No proxy sees a guard that the client tests between two statements.
- With the machine six times overloaded, the even queue still lost 2 of 20 readings in one run of four. We have not found why. The server's own delay, and the error of the clock's reading, count as no hold.
- With a closed catalog only the text counts. Triggers are then unseen, and a call of the database's own function is refused even if it only reads.
- An unguarded stamp that passes through, and waits for a backend because others wait for a lock, is as late as behind a slow link.
