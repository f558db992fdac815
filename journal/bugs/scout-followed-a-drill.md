# A node left a working primary for a standby that was promoted in a drill

Case: `loss-node-leaves-a-working-primary-for-a-standby-promoted-in-a-drill`. Found by a model testing the operator's tools.

**How it showed.** Confirmed rows vanished, and IDs repeated.

**Cause.** A host that had not answered counted as promoted earlier if it had merely been running earlier, or had been restarted since. An earlier fix had caused it.

**Fix.** The node leaves a working primary only if no transaction has ended there since it chose it, and the other server is not behind.

**Tried.** Dating the promotion by the latest checkpoint. A model testing restarts broke that both ways: `loss-node-stays-on-an-old-primary-if-the-true-one-returns-from-a-crash`, `loss-node-misses-a-promotion-whose-checkpoint-is-under-way`
and `loss-node-leaves-a-working-primary-for-a-drill-that-has-got-ahead`. An old primary with new rows cannot be told from a true one beside a drill.

**Cost.** A node that has taken an unfenced old primary stays there once anything is written, even by autovacuum. A restarted node [does not take it](../primary-on-disk.md).
A primary that has been wholly idle since the choice can still be left for a drill that had not answered, with no row lost.

**Test.** The four cases, in test/known/fixed.
