# A node left a working primary for a standby that was promoted in a drill

Case: `loss-node-leaves-a-working-primary-for-a-standby-promoted-in-a-drill`. Found by a model testing the operator's tools.

**How it showed.** Confirmed rows vanished, and IDs repeated.

**Cause.** A host that had not answered counted as promoted earlier if it had merely been running earlier, or had been restarted since. An earlier fix had caused it.

**Fix.** That earlier fix is undone: a node does not leave a primary that works. Its own bug is now mended by [a note on disk](../primary-on-disk.md).

**Tried.** Models testing restarts broke two narrower rules, each both ways.

| Rule | It left a true primary | It stayed on an old one |
|---|---|---|
| The other's checkpoint is older than the node's choice | `loss-node-leaves-a-working-primary-for-a-drill-that-has-got-ahead` | After a crash of the true one, or during its first checkpoint |
| Nothing has been written since that choice | `loss-node-leaves-a-quiet-primary-for-a-copy-restored-later`, `loss-restart-of-the-primary-lets-a-drill-take-confirmed-rows` | After one automatic `ANALYZE` |

**Cost.** A node that has taken an unfenced old primary stays there: `loss-node-stays-on-an-old-primary-if-the-true-one-returns-from-a-crash` and `loss-node-misses-a-promotion-whose-checkpoint-is-under-way` were open until [a fourth rule](missed-promotion-was-never-noticed.md).
Those need an operator who does not fence. The others lost rows of a primary that had never failed.

**Test.** The case and the three in the table, in test/known/fixed.
