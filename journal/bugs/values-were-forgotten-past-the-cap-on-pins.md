# Drawn values were forgotten past the cap on pins

Case: `wrong-commits-past-the-pin-cap-lose-lastval-beside-a-migration`. Found by a model testing [a fix](locked-sequence-cost-values-and-pins.md).

**How it showed.** Clients that got no pin lost `lastval()` to a migration of 0.3 s.

**Cause.** They gave up at once.

**Fix.** They try for a pin or for the value for 5 s.

**Cost.** Their commit's answer waits that long. After it the value is still forgotten.

**Test.** The case, in test/known/fixed.
