# A locked sequence cost its clients their values, or pinned them for good

Cases: `wrong-commit-beside-a-migration-of-its-sequence-loses-lastval`, `wrong-commit-beside-a-migration-pins-an-idle-client-and-a-restart-ends-it`. Found by a model testing [a fix](locked-sequence-stalled-its-clients.md).

**How it showed.** Of twelve clients that committed beside a migration, most lost `lastval()`. One that kept it stayed pinned while it idled, and a restart ended it.

**Cause.** Only spare pins were taken, and only the next transaction probed again.

**Fix.** A client whose backend shows a draw from the locked sequence takes any free pin. An idle one probes again each second.

**Cost.** Such clients may take all pins while the lock lasts. One that gets none still forgets the value.

**Test.** The cases, in test/known/fixed.
