# Checking merged inserts against lone ones

## The problem

A merged insert must give each client what running alone would. PostgreSQL can be the oracle, but two things stand in
the way. The proxy has no window, so rows sent one after another never meet in a batch, and a test of them proves
nothing about merging. And once rows do meet, more than one answer is right: of two equal keys either may win, and
sequence values and times differ from run to run.

## Making rows share a batch

| Way | Result |
|---|---|
| A test-only window in the proxy | Not built: it would test a code path that users never run |
| Lock the table, send all rows, wait until they are parked, unlock | Rows are spread over the flushes that were waiting for the lock. This was plain from the queue's policy, so it was extended at once |
| **The same with 8 backends, rows sent in order, and a wait until the early flushes have given up** | Chosen. A shape then has one flush at a time, and its rows return to one queue |

That a commit was shared is read from the rows' `xmin`, not from the proxy's counters. Each case runs three times,
because the merged statement changes with a shape's history: on a new proxy, one row at a time, and with guards on.

## Judging the outcome

The first idea was two equal databases, one for each side. One database serves better: the tables are saved and put
back without DDL, so OIDs match and the proxy's cached plans stay in use. A referee then searches for a serial order
of direct inserts that gives the same replies and tables. It tries the order of sending first, prunes at the first
reply that differs, and remembers dead states. A wrong answer among 8 rows took 1,928 statements to refute; among 12 the
search ran into its budget of 20,000, which also fails the test.

Masking IDs would hide a swap, the worst error that a batcher can make. So each stored row is annotated with the clients
that were given its ID, and the annotated rows are compared. A test feeds the referee swapped and repeated IDs, a
misplaced error, a lost and a duplicated row, a changed value and a changed error field.

Each case also lists the SQLSTATEs that it must produce. Without that, a slip in a case's SQL fails on both sides alike
and passes. The cases were first run through a plain TCP forwarder, where any difference is the test's own fault.

## What it found

The last five faults came from the generator. The others came from cases, about half of which were written before the
planner existed, and the rest aimed after reading it. Those not marked otherwise are fixed.

| Fault | Effect |
|---|---|
| `DEFAULT ('now'::text)::timestamptz`, or such a cast in VALUES, in a key under DO NOTHING | rows silently lost |
| A self-referencing foreign key on a column that rounds | two bad rows committed |
| `transform_null_equals`; a prepared literal after `SET DateStyle` | another value stored |
| `ALTER DOMAIN`, a replaced function, a new overload, a sequence or type that takes another's name | the old meaning for up to a minute; after the first fix, still missed at REPEATABLE READ |
| An identity on a partition; two draws from one sequence | wrong `lastval()`, values out of order |
| `DO UPDATE SET v = 10 / $2` | alone it fails at planning, merged it succeeded |
| A bad literal in a prepared statement | reported at Bind and not at Parse |
| Notices from text search, and from a domain under a range | dropped |
| A second waiter for a locked row; one locked partition | unrelated rows waited 30 s and were refused |
| A blocked row that was last in its batch | found by halving, in 6 flushes |
| A named statement's generic plan, shared between clients | the same error, one message later. A direct client sees that too from its sixth use, so the generator pins the plan mode |
| The same for an unnamed statement | an order that a direct client never sees |
| A deferred check that fails with other than 23503 | the whole batch was reported uncertain |
| `lastval()` after a replay by a role without the right | 55000 for 42501 |
| `lastval()` after a failed insert | the client's previous ID and not the wasted one. Kept, and documented |

The comparison leaves out the source line of two errors that the proxy raises for the server, and one's routine:
0A000 for a changed result type, and 42501 from `lastval()`.

## Batches that go by COPY

Small batches never reach the COPY form, and neither does one that has met a lock, so the whole suite passed without
running it. Its cases gather 130 rows behind the console's PAUSE, and the server's log proves that a COPY ran. Their
first run showed two faults: COPY does not check the domain of an omitted column, so rows committed that alone fail, and
`RETURNING old.id` was given the drawn ID. Generated tables without keys (`-run GeneratedCopy -seed 500 -schemas 500`)
gave 606 batches of 160 rows on the two versions; 471 were tried as COPY, 249 were stored by it, and none differed.

## Wrong guesses

- About one case in a hundred hung for a minute with its row committed, which looked like a lost wake-up in the session.
  It was the test client: after a slow write, pgconn leaves a background reader on a hijacked socket. `SyncConn` ends it.
- "Lone inserts are serializable" is false in two ways, and both gave false alarms. An insert with a conflict target that
  races with its duplicate can fail on a second unique index; the generator now lets such rows race only if none is
  replayed. And two replays can start in the same microsecond and share `now()`, which happened once in 720 runs of the
  time-keyed cases. Those now run on a server with one CPU.
- Cancelling flushes at random moments seemed sure to hit some. On two busy cores it did not abort 50 in a minute,
  so that test's rows are now slow to compute. The cancel inside a commit has its own test, which holds the commit open.
- A locked row's second waiter was first tested behind an `UPDATE`, and passed. That wait is on the updater's
  transaction and names the row. Only behind `SELECT FOR UPDATE` does it queue for the tuple's lock, without a context.

## The long run

`go test -count=1 -timeout 25m ./test/merging -run Generated -seed 10000 -schemas 1000 -parallel 32 -v` at commit
e865b31, on 22 shared cores, took 483 s and found no difference. The seeds had not been run before.

| PostgreSQL | Rounds | With a shared commit | Inserts | Stored | Answered from a flush | Replayed | SQLSTATEs |
|---|---|---|---|---|---|---|---|
| 15.20 and 18.6 together | 22,226 | 7,808 | 121,410 | 48,699 | 46,259 | 58,017 | 23 |

Half of the generated rows are bad on purpose: the values come from short lists, so that keys collide.
