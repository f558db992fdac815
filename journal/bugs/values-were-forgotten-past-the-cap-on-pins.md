# Drawn values were forgotten past the cap on pins

Cases: `wrong-commits-past-the-pin-cap-lose-lastval-beside-a-migration` and `wrong-commits-past-the-pin-cap-lose-lastval-to-a-long-migration`. Found by models testing [a fix](locked-sequence-cost-values-and-pins.md).

**How it showed.** Clients that got no pin lost `lastval()` to a migration that locked their sequence at their commit.

**Cause.** They gave the value up: at once, and after a first fix in 5 s.

**Fix.** A backend that shows a draw from the locked sequence is pinned even past the cap, until the lock has gone. The wait of 5 s is deleted.

**Cost.** Each transaction that had drawn when the migration came keeps its backend for as long as that lasts. If those are all the backends, other clients wait.

**Test.** The cases, and `TestLockedSequenceKeepsItsValueWhenPinsAreScarce`, which used to demand 55000.
