# The order overruled itself beside a process of 0.4.0

Case: `error-pause-all-nodes-overrules-itself-beside-a-process-of-the-release`. Found by a model testing the fixes for pauses.

**How it showed.** After two upgrades, about half of the middle process's orders got 57014.

**Cause.** [Passing the order to the newest process](wrong-pause-all-nodes-from-an-older-console-leaves-out-a-new-section.md) caused it: all processes got it, and 0.4.0 did not know to decline.

**Fix.** It goes under a topic of its own, which 0.4.0 lacks. The case needs that program, and says so when it skips.

**Test.** The case.
