# Testing sessions against a direct connection

## The problem

A pooler's faults show only when a backend changes hands, and then often to a client other than the one that caused
them. A test with one client gets the same backend back every time and passes.

## The method

Each script runs on twin databases, directly and through a node with four backends for sessions. Six bystanders of
the same role and database take those backends between every two lines. They use the same statement names, draw from
a sequence, and compare their own settings, locks, cursors and channels with what a direct connection showed. Every
leak below was caught by a bystander; for several, the script's own replies were right.

Scripts mark the lines that must fail, and were first played direct against direct. Otherwise a typing error gives
the same syntax error on both sides and passes. They were written before reading the session code; a second set was
written after reading it.

## What it found

| Source | Findings |
|---|---|
| Scripts | Custom settings leaked through the function-call message, operators, casts, domains, default arguments, TRUNCATE triggers, `query_to_xml` and dynamic SQL. `EXECUTE pgcarpool_1` ran another client's statement. A pipelined `RESET ALL` sent the next insert to the wrong schema. `lastval()` was evaluated once in a statement that draws for each row |
| Random scripts, 150 lines for two clients | 60 seeds without pipelines found only small differences in errors. With pipelines and longer queries, the next 40 found three faults, among them that `ROLLBACK; EXECUTE s` failed in a failed transaction |
| 4,000 listeners | A deadlock between sessions' leases and the shared listener |
| A failure in one full run | A client whose advisory lock had died with its backend could go on merging inserts |

That last test was at first almost blind: it waited for the backend's process to end, which took as long as the
proxy's own periodic check. Taking the lock from another connection instead made it fail 10 times in 10 before the
fix, and 0 in 20 after it.

## Random messages

Scripts of whole statements rarely put a message where the proxy has one of its own. A throw-away generator sent random runs of
single messages, at once or one by one, compared replies and stored rows with a direct connection, and shrank each difference.
Most of these came from reading each place that adds, drops or answers a message; the generator confirmed some and found the rest.

| What the proxy assumed | What went wrong |
|---|---|
| The unnamed portal is free | Its own statement took it, and the client's Execute reported success for nothing |
| An Execute follows its Bind | A placeholder replaced the statement of an `EXECUTE` in between, with the same result |
| A Bind that is sent takes effect | After a skipped one, a portal's `ROLLBACK` went unnoticed, and placeholders stood in for the statements behind it |
| Only a Query ends a pipeline early | A probe's Sync behind a skipped function call let the rest run |
| Reported settings are current | `SET TIME ZONE ..; PREPARE ..` was remembered with the old zone, and then gave other values |
| A Sync commits | On 18 it does not after Execute and Query, and a probe swallowed the error that says so |
| A failure undoes the whole pipeline | `DISCARD ALL` has committed by then, but the session went on listening |

The server is not always an oracle for such input. A few runs crashed 15 and 18 on the direct connection, two of them with a
statement that executes itself, so the generator is not among the tests. Its findings are scripts.

## What is not compared

Source files and lines in errors, OIDs of objects made after the twins, numbers of temporary schemas, tuple addresses
and the order of ParameterStatus messages. Differences that remain in the product are listed in [sessions](../docs/sessions.md); the
scripts that meet one accept that answer alone, on a line marked `~`.

One expectation was wrong about the server itself: a session that already listens on one channel can receive a
notification that was committed just before its LISTEN on another.
