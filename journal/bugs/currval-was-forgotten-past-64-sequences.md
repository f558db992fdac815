# `currval()` was forgotten past 64 sequences

Case: `wrong-currval-is-forgotten-past-64-sequences`. Found by a model testing rights.

**How it showed.** After inserts into 100 tables, 35 calls of `currval()` failed with 55000.

**Cause.** A sweep read only the latest 64 values back, and forgot the rest. A proof named at most 64 sequences.

**Fix.** All of a session's values are read back, 64 to a transaction, since each takes a lock. A proof names up to 4,096.

**Not built.** Keeping the older values unread would give a stale one after a definition that came and went.

**Cost.** A sweep, or a transaction that may draw from any sequence, takes a round trip for each 64 sequences of its session.

**Test.** `TestCurrvalOfManySequences`.
