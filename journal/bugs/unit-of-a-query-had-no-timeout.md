# A unit in a simple query had no timeout

Case: `wrong-unit-in-a-simple-query-outlives-its-statement-timeout`. Found by a model testing merged statements.

**How it showed.** Two inserts in one query spent 250 ms in a trigger under a `statement_timeout` of 100 ms, and were stored.

**Cause.** The requests that the node makes of a query's statements lacked the client's timeout, so [their flush](short-timeout-failed-free-rows.md) ran under its own.

**Fix.** They have it.

**Cost.** None.

**Test.** The case.
