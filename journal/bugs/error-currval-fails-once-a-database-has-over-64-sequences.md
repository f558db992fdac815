# currval() failed once a database had over 64 sequences

Case: error-currval-fails-once-a-database-has-over-64-sequences

Found by a model filling the node's bounds.

**How it showed.** A trigger drew from its tenant's sequence by a computed name. The client's `currval()` got 55000, unless that sequence was among the database's first 64.

**Cause.** Each sequence that a probe tries costs a lock, so it tried only the first 64.

**Fix.** Behind a call with a computed name, the node asks which sequences' pages the backend has read, which takes no lock, and tries those. If the server may have begun its counts anew, it tries the first 1,024, 64 in a transaction. A model testing the fix found that trying all of 30,000 took most of a second. So [a case stays open](../../test/known/cases/error-currval-fails-after-a-slow-computed-draw-among-thousands-of-sequences.py).

At first it did so for every draw that a proof could not name, as after DDL or among many tenants' namesakes. `TestLargeCatalog` failed for that in CI. Those still look only at the first 64, at the session's own and at that of `lastval()`.

**Cost.** One more round trip and a scan of `pg_sequence`, behind a transaction that draws by a computed name. After such a transaction of a second or more, or without `track_counts`, up to 16 more. Not timed.

**Test.** The case, and `TestUnnamedDrawIsFoundAmongThousandsOfSequences`.
