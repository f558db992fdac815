# The SCRAM challenge showed which roles exist

Case: `leak-scram-challenge-shows-which-roles-exist`. Found by a model in an earlier test of 0.1.0.

**How it showed.** With `scram_iterations` raised, an absent role's challenge still had 4,096 iterations. Its salt also differed between nodes.

**Cause.** The decoy had a constant count, and a key that each node drew at its start.

**Fix.** [Both come from the cluster](../login-defaults.md#the-decoy).

**Cost.** None.

**Test.** `TestAbsentRoleLooksLikeARealOneOnEveryNode` in test/access.
