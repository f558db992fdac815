# A tenant at its limit throttled another

Case: `hang-tenant-at-its-connection-limit-throttles-another-with-the-same-letter`. Found by a model testing new fixes of the pool. No release has had it.

**How it showed.** The other got 53300 with 10 of its 20 connections.

**Cause.** [A node's name](hang-busy-node-takes-a-whole-connection-limit-from-one-whose-link-broke.md) has one letter for a limit, and the others ceded every limit with that letter.

**Fix.** A node cedes only a limit that it fills, or that has refused it within ten seconds.

**Test.** The case, which is timed, and `TestNodeCedesOnlyAFullLimitAndKeepsRoomBesideItsPins`.
