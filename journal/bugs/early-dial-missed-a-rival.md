# A dial from early in a pause took another cluster

Case: `loss-dial-from-early-in-a-pause-takes-another-cluster`. Found by a model, when `TestNoRowGoesAstrayAndNoClientOutlivesItsRows` failed on a busy machine.

**How it showed.** The primary was restarted in a pause, and the node moved to a listed stranger and confirmed a row there.

**Cause.** A dial judged the hosts by what the node had known at its start, before `PAUSE` had noted the stranger.

**Fix.** It reads that once the hosts have answered.

**Cost.** None.

**Test.** The case, in test/known/fixed.
