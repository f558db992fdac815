# A long call ran twice beside an ANALYZE

Case: `hang-long-call-runs-twice-beside-an-analyze-and-outlasts-its-timeout`. Found by a model testing merged reads and shared plans.

**How it showed.** A call of 2.5 s under a timeout of 3 s took 5 s.

**Cause.** A look behind its Execute failed for a change of any relation, and the call was sent again.

**Fix.** Nothing is guarded behind its Execute any more, and a statement that runs functions gets no guard at all. See [nothing-runs-twice](../nothing-runs-twice.md).

**Test.** The case, which counts the runs by a sequence, and `TestNothingRunsTwice`.
