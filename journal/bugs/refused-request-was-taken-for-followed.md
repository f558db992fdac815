# A refused request's own tail ended its session

Cases: `hang-bad-record-in-an-asyncpg-copy-ends-the-session-and-wedges-the-pool`, `wrong-cancelled-executemany-ends-its-session`. Found by a model testing real clients, and by one following leads.

**How it showed.** asyncpg cancelled a `COPY` that had no backend yet, got FATAL, and waited for ever. psycopg lost its session to a cancelled `executemany`.

**Cause.** Any input behind a refused request counted as a request that might rely on it, even the data of that `COPY` or a Flush.

**Fix.** Those are passed over, and a `COPY` is judged by its proof like any write.

**Cost.** The refusal of an unproved `COPY` waits for the end of the data that its client sends unasked.

**Test.** `TestRequestThatIsCancelledInAPauseLeavesItsSessionUsable` in test/sessions, and the cases.
