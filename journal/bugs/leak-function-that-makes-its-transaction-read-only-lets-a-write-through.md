# A function's READ ONLY let a write through

Case: `leak-function-that-makes-its-transaction-read-only-lets-a-write-through`. Found by a model testing merged reads and shared plans.

**How it showed.** A viewer's `DELETE` was committed, with no DDL and no fault.

**Cause.** The call ran under a hidden savepoint, whose release gives the parent its own mode back.

**Fix.** Nothing is guarded behind its Execute any more, and a statement that runs functions gets no guard at all. See [nothing-runs-twice](../nothing-runs-twice.md).

**Test.** The case, in test/known/fixed.
