# A call that waits inside its function kept another's plan

Case: `wrong-call-that-waits-inside-its-function-keeps-anothers-plan`. Found by a model trying out a fix.

**How it showed.** Only in a trial of looking ahead of the Execute and still sharing functions' plans. No release had it.

**Cause.** A function finds its names as it reaches them, which may be long after any such look.

**Fix.** Other clients' plans are dropped ahead of all that runs functions.

**Test.** The case, in test/known/fixed.
