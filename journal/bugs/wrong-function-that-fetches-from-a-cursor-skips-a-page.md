# A function that fetches from a cursor skipped a page

Case: `wrong-function-that-fetches-from-a-cursor-skips-a-page`. Found by a model testing merged reads and shared plans.

**How it showed.** An export lacked 1,500 rows, with no error.

**Cause.** Replies that were too long to hold for the guard were dropped, and the call sent again. No rollback moves a cursor back.

**Fix.** Nothing is guarded behind its Execute any more, and a statement that runs functions gets no guard at all. See [nothing-runs-twice](../nothing-runs-twice.md).

**Test.** The case, in test/known/fixed.
