# A move left an older process on the old cluster

Case: `loss-move-leaves-an-older-process-on-the-old-cluster`. Found by a model testing the operator's tools.

**How it showed.** After an upgrade that added an alias, `PAUSE`, `RELOAD` and `RESUME` succeeded, and the older process's clients committed on the old cluster.

**Cause.** That process refused the file, which was only a warning.

**Fix.** An older process that cannot reload an upstream drains that, and `RESUME` does not open its gate. See [one-leader](../one-leader.md).

**Cost.** Its clients get 57P01, also if the file merely has a setting that its version lacks.

**Test.** `TestEveryProcessWritesWhereNewClientsDo` in test/operation.
