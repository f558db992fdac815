# A node whose pins filled its part of a limit served nobody else

Case: `hang-node-whose-pins-fill-its-part-of-a-limit-serves-nobody-else`. Found by a model testing new fixes of the pool. No release has had it.

**How it showed.** Its other clients got 53300.

**Cause.** It [kept to its part](hang-busy-node-takes-a-whole-connection-limit-from-one-whose-link-broke.md), and the pins counted against that.

**Fix.** It keeps up to two backends beside its pins.

**Test.** The case, which is timed, and `TestNodeCedesOnlyAFullLimitAndKeepsRoomBesideItsPins`.
