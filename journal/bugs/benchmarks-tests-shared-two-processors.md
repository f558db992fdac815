# The benchmark's tests shared two processors

Found by CI, in which `TestALoadIsSetBesideItsEquivalents` failed.

**How it showed.** No row was answered in the second that was measured, so a ratio was a dash. The audit was clean.

**Cause.** Each run pins its database to the first two processors. Eight tests ran at once, with up to 100 backends each. The test also demanded a rate above zero, which is a check of speed.

**Fix.** The tests take turns. That one accepts a dash, and the test of seeds measures its ceilings for 2 s in place of 0.3.

**Test.** `TestRatiosAreToEachOtherRate` checks the exact ratios, which the old test did not.
