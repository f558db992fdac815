# A client's role kept a node from ending a stuck flush

Case: `hang-stuck-flush-of-a-login-with-a-default-role`. Found by a model testing the operator's tools.

**How it showed.** On PostgreSQL 15, with `ALTER ROLE app SET role = owner`, no node ended a stopped node's half-sent flush, and inserts of its keys waited on.

**Cause.** The search ran under that role, which can neither see nor signal the login's backends.

**Fix.** It puts the role aside for its transaction.

**Cost.** One more statement in each search, in the same round trip.

**Test.** `TestStuckFlushIsEndedForAClientWhoseRoleMayNotSignalIt` in test/faults, which failed on 15 without the fix.

**A sibling.** A model testing the fix found the same under `SET SESSION AUTHORIZATION` (`hang-stuck-flush-under-session-authorization`). The search now asks for a backend without that setting,
which may cost a round trip to change its settings, and one to change them back. `TestStuckFlushIsEndedForAClientWithAnotherSessionUser` failed on 15 without that.

**Tried first.** Putting the session user aside within the search's transaction was undone:
before 15.9 and 16.5 a server drops the role when it restores the session user, so later rows had the wrong rights (`leak-role-is-lost-after-a-search-for-stuck-flushes`, found by the same model on 15.8).
