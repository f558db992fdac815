# A reload did not count older processes' pins

Case: `wrong-reload-after-an-upgrade-accepts-a-limit-that-it-does-not-keep`. Found by a model testing the operator's tools.

**How it showed.** A node held 16 connections after `max-backends` had been lowered to 12.

**Cause.** Only the newest process's pins could refuse a lower limit.

**Fix.** It asks the others for theirs. One of 0.3.0 cannot tell, and counts as having none.

**Cost.** Such a reload waits 5 s for a process that is stopped.

**Test.** The case, in test/known/fixed.
