# An upgrade beside `RESUME ALL NODES` left the node paused

Case: `hang-upgrade-beside-resume-all-nodes-leaves-the-node-paused`. Found by a model testing the operator's tools.

**How it showed.** The new process took the order for history, and then inherited its predecessor's pause.

**Cause.** The handover had the pause, and not the order that the predecessor had got to.

**Fix.** It has both. The predecessor's state holds, but for an order that it had yet to follow. So a node that was resumed alone also stays so through an upgrade.

**Test.** The case, and `TestOrdersReachANodeAfterDrawnEvents`.
