# A statement behind a refused SET or BEGIN ran as if that had never been sent

**Found by** a model testing clients and broken links. Case: `loss-insert-behind-refused-set-lands-in-other-schema`. A model testing
the core found the same for a `BEGIN` that shares a request with other statements: `loss-insert-commits-behind-a-refused-begin-that-is-not-deferred`.

**How it showed.** `SET search_path` got 53300, and the insert that was pipelined behind it merged into the last tenant's table.

**Cause.** The proxy refuses statements that a server never would, so drivers do not wait for their answers.

**Fix.** The session notes what a refused request would have left, in its skipped messages too. A transaction has then failed. A setting or
a role ends the session. A lock or a temporary table ends it only if more input has come, since callers wait for those and try again.

A model that recorded clients under faults found two more. Behind a deferred `BEGIN` nothing was noted, so `BEGIN`, a refused `SET`, `COMMIT` and an insert used the old
schema (`loss-insert-behind-set-refused-after-begin-lands-in-other-schema`). Now a transaction that has failed without a backend remembers that it was to make a setting, a lock or
a temporary table, and anything but a rollback then ends the session. And a plain `SELECT` of a name that the node had not looked up counted as leaving state
(`wrong-timed-out-select-ends-pipelining-session`). Now the name is looked up first.

**Cost.** A client whose `SET` gets no backend must connect again.

**Not taken.** Refusing only what has already arrived misses what is still on the network.

**Test.** `TestNothingRunsBehindARefusalInTheWrongPlace` and `TestSessionOutlivesARefusalUnlessItReliesOnIt` in `test/sessions`.
