# Nothing that has executed is sent again

**The problem.** A call could run on another client's plans, with a guard behind its Execute. If that failed, the node rolled the call back and sent it again, in a block under a savepoint of its own.
Ten cases showed what a rollback leaves: a logical message, `lastval`, a cursor's place, a custom setting's name, a later `now()`, a new `statement_timeout`. The savepoint itself undid `SET TRANSACTION READ ONLY`.
An `ANALYZE` of any table failed the guard. Each case could have been added to a list of what is not undoable, and the next would have been missing.

## Options

CPU of the server for one call that passes through, in µs, from a trial with 200 clients on four busy cores. Runs of one build differ by up to a third.

| | Call | Outcome |
|---|---|---|
| As it was | 203 | |
| Guard between Bind and Execute, and still share functions' plans | 196 | **Unsound.** A function finds its names as it reaches them, maybe after a long wait for a lock. No test noticed, until `wrong-call-that-waits-inside-its-function-keeps-anothers-plan` was written |
| Keep the old guard for pure reads only | 343 | The call writes, so nothing is gained, and fewer cases were fixed |
| **Guard between Bind and Execute, and drop others' plans ahead of any code** | 343 | Chosen. Five other loads showed no change |

## What is left of the guard

It confirms a shared statement, or that a statement still runs none of the plans that convoys have left. Only a Bind is sent again, and the savepoint is released ahead of the Execute. There is no guard:

- for a statement that runs functions, since its Bind may compute constants with them;
- for a write outside a block, since the second try has a later `now()`. The trial gave 40001 there after 100 ms, which refused valid work;
- outside a block behind a Parse in the same request, whose locks the rollback would free;
- behind a simple query in a pipeline, where 18 reports a block that takes no savepoint.

Each of those gets a statement of its own, unless it is bare. The reopening of blocks, the holding of replies and the conversion of calls to the extended protocol are gone.

## Convoys

A convoy must be able to run a read again: one that fails, is wide or slow, or was behind such a one. That is harmless only while the read's proof holds, and the check shows that only afterwards.

- **A read that has run without a passed check is proved again**, by definitions verified since. That is one rule for a refuted check, a lost backend and a rider that stopped waiting.
  The next convoy does it, or the session once it has a backend of its own, so an outage of the server costs nothing extra. If the read may have left something, or the catalog cannot be read, it gets 40001.
- By itself that gave 40001 for any migration that made a busy read impure, however long before. So **a convoy looks before its first read**. That has a round trip of its own.
  A guard at the convoy's head saved that trip, but [logged an error for each `ANALYZE`](bugs/error-analyze-makes-convoys-log-errors.md), and was deleted.

What remains: a change that commits while the convoy runs gives 40001. A read that its rider has given up may still run later, and so meet a change that comes after the second proof. A definition that comes and goes between the two proofs is not seen.

**Its cost.** Beside a temporary table every 20 ms, convoys also verify their definitions again for each. 48 clients then made 17,600 and 14,900 reads in 6 s, against 21,800 and 28,300 before, in two alternating runs on a crowded machine. Over 99% still merged.
Without DDL, the server's CPU for reads by key, an API and an ORM stayed within that machine's noise.

## Flushes

A flush checks its tables ahead of its rows and behind them. A row that waited for another lock in between ran what that lock's holder had put there, and was sent again.

| Option | Verdict |
|---|---|
| Lock all that a row may reach, and give the rows to their sessions if that fails | A `CLUSTER` of one old partition would end a table's merging. Thousands of partitions do not fit the lock table, and a function has no lock |
| Refuse each row whose check fails behind it | 40001 for every partition that is added under load |
| **Both, each where it is cheap** | Chosen |

- **The locks.** One prepared `EXPLAIN WITH a AS (DELETE FROM ONLY ..), .. SELECT` is bound and never run. That takes the locks without a plan, a policy or a right on the tables, and in no further round trip.
  It has the 32 newest partitions of each table, and a flush has 256 such locks at most. If one cannot be had, the table's flushes go without for a second, and wait 2 ms for any lock.
  A patient flush checks each table ahead of its first row, in the order that the client's own statements would lock them. It waits up to 400 ms for the further locks, tries its row without them, and after four such turns waits without them.
  It never holds them in a long wait for a row, which [closed deadlocks](bugs/error-patient-flush-deadlocks-on-a-table-that-its-row-has-not-reached.md). A migration during that wait is left to the proof.
- **The proof.** After a rollback behind rows, a table with code or partitions is verified, which costs that rollback a round trip. If it has changed, the statement is proved anew, as a convoy's read is. Unless a rollback undoes all that it can do, its rows get 40001.

- **A lost backend** cannot verify. Refusing its rows would fail every table with a trigger at each failover, so [their next flight proves them](bugs/loss-row-on-a-lost-backend-runs-new-code-twice.md).

What remains: a definition that comes and goes before the proof is not seen, nor one that a failover has lost.
