# A call read its own setting as empty

Case: `wrong-call-that-is-sent-again-reads-its-own-setting-as-empty`. Found by a model testing merged reads and shared plans.

**How it showed.** A function that tells its first use by a NULL setting skipped its work.

**Cause.** It was rolled back and sent again, and the setting's name had stayed on the backend.

**Fix.** Nothing is guarded behind its Execute any more, and a statement that runs functions gets no guard at all. See [nothing-runs-twice](../nothing-runs-twice.md).

**Test.** The case, in test/known/fixed.
