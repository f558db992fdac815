# Backends that were given up piled up on the server

Case: `hang-backends-pile-up-while-standby-is-away`. Found by a model in an earlier test of 0.1.0.

**How it showed.** With a standby away, a node with a budget of 24 held 97 connections.

**Cause.** A process that waits for a standby does not notice its closed socket, and the node freed its place after 1.5 s all the same.

**Fix.** A backend counts until the node's [count of the server's processes](../shared-budget.md#sizing-from-the-server) misses it.

**Cost.** While the standby is away, such backends leave less of the budget for others.

**Test.** `TestBackendCountsUntilItsProcessHasEnded` in test/access.
