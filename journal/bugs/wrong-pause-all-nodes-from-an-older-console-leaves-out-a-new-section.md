# An older console's order left out a new section

Case: `wrong-pause-all-nodes-from-an-older-console-leaves-out-a-new-section`. Found by a model testing the operator's tools.

**How it showed.** It succeeded, and the section that an upgrade had added went on writing.

**Cause.** The process that had the console gave the order, for the upstreams that it knew.

**Fix.** The newest process gives it. A console that is still served by 0.4.0 cannot do that.

**Test.** The case.
