# Each unnamed draw probed every sequence of its session

Case: `hang-computed-nextval-probes-every-sequence-the-session-has-used`. Found by a model testing the bounds on memory. [Another fix](currval-was-forgotten-past-64-sequences.md) caused it, and no release has it.

**How it showed.** On a connection that had used 6,000 sequences, each `nextval()` of a computed name took many times as long.

**Cause.** All of the session's values were read back behind each such transaction.

**Fix.** After 16 probes of more than 256 values, the older ones are forgotten. So a seed script outlasts a few sweeps, and a steady load pays for about 256.

**Cost.** `currval()` of those fails with 55000: `wrong-currval-is-forgotten-after-many-unnamed-draws`.

**Test.** `TestRepeatedProbesDoNotGrowWithTheSequences`.
