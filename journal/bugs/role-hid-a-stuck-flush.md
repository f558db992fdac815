# A client's role kept a node from ending a stuck flush

Case: `hang-stuck-flush-of-a-login-with-a-default-role`. Found by a model testing the operator's tools.

**How it showed.** On PostgreSQL 15, with `ALTER ROLE app SET role = owner`, no node ended a stopped node's half-sent flush, and inserts of its keys waited on.

**Cause.** The search ran under that role, which can neither see nor signal the login's backends.

**Fix.** It puts the role aside for its transaction, and the session user too: a model testing the fix found the same with `SET SESSION AUTHORIZATION`
(`hang-stuck-flush-under-session-authorization`).

**Cost.** Two more statements in each search, in the same round trip.

**Test.** `TestStuckFlushIsEndedForAClientWhoseRoleMayNotSignalIt` in test/faults, which failed on 15 without the fix.
