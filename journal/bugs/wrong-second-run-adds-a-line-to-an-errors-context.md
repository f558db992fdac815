# A second run added a line to an error's context

Case: `wrong-second-run-adds-a-line-to-an-errors-context`. Found by a model comparing errors with a direct connection's.

**How it showed.** In a block just after DDL.

**Cause.** The server took the expression that had failed in the first run to be still in use.

**Fix.** Nothing is guarded behind its Execute any more, and a statement that runs functions gets no guard at all. See [nothing-runs-twice](../nothing-runs-twice.md).

**Test.** The case, in test/known/fixed.
