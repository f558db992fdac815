# A killed process's procedure committed during a pause

Case: `wrong-procedure-of-a-killed-process-commits-in-a-pause`. Found by a model testing pauses.

**How it showed.** It went on for up to a second after `PAUSE`.

**Cause.** The pause followed transactions, and each `COMMIT` began a new one.

**Fix.** It follows sessions for as long as they need to notice.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
