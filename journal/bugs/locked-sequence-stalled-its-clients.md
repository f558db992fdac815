# A locked sequence stalled clients behind their commits

Cases: `hang-client-that-a-migration-waited-for-stalls-behind-it`, `hang-migration-of-one-tenant-stalls-the-others`. Found by a model testing what passes through.

**How it showed.** While DDL held a sequence, each client that might have drawn from it stalled for 30 s with its backend, even another tenant.

**Cause.** The probe of drawn values waited for the lock.

**Fix.** It never waits. While pins are plenty the client keeps its backend, and so its values, until a later probe gets through. Otherwise it forgets the locked values.

**Cost.** A client that is pinned so does not merge until then. A forgotten value gives 55000.

**Not taken.** Asking only for sequences whose pages the backend has read. The server may zero those counts between the commit and the probe, and a missed draw would leave an old value.

**Test.** `TestLockedSequenceKeepsItsValueWhenPinsAreScarce` in test/sessions, and the cases.
