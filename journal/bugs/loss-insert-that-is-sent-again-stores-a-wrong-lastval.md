# An insert stored a wrong lastval

Case: `loss-insert-that-is-sent-again-stores-a-wrong-lastval`. Found by a model testing merged reads and shared plans.

**How it showed.** An order's line was stored under another order.

**Cause.** The insert was rolled back and sent again, and `lastval()` then gave what its trigger had drawn.

**Fix.** Nothing is guarded behind its Execute any more, and a statement that runs functions gets no guard at all. See [nothing-runs-twice](../nothing-runs-twice.md).

**Test.** The case, in test/known/fixed.
