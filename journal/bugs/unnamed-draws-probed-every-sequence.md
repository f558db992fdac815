# Each unnamed draw probed every sequence of its session

Case: `hang-computed-nextval-probes-every-sequence-the-session-has-used`. Found by a model testing the bounds on memory. [Another fix](currval-was-forgotten-past-64-sequences.md) caused it, and no release has it.

**How it showed.** On a connection that had used 6,000 sequences, each `nextval()` of a computed name took many times as long.

**Cause.** All of the session's values were read back behind each such transaction.

**Fix.** One query asks which of them the backend has read since its mark, and only those are read back. That counts only within a second of the mark, since the server may then zero the counts. A pinned backend may draw from its cache, so there those with a `CACHE` are read too.
We first read all on a pinned backend, and a tester found that each statement beside a temporary table then paid for them.

**Tried.** We first forgot all but 256 values after 16 such probes. Their `currval()` then failed with 55000: `wrong-currval-is-forgotten-after-many-unnamed-draws`.

**Cost.** With 6,000 sequences such an insert took 6.4 ms, and 2.8 ms with 50 (one run on a busy machine). A transaction of over half a second still pays for all.

**Tests.** That case, and `TestRepeatedProbesDoNotGrowWithTheSequences`.
