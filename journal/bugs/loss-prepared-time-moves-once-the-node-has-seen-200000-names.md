# A prepared time moved once the node had seen 200,000 names

Case: loss-prepared-time-moves-once-the-node-has-seen-200000-names

Found by a model filling the node's bounds.

**How it showed.** Once the node had seen 200,000 names, a prepared literal time was read anew in its client's later zone, with no DDL.

**Cause.** The prover then forgets all definitions. A proof that was newer than the Parse was taken for DDL.

**Fix.** A statement keeps the verdict of its last use, and counts as redefined only if a definition has another version in the present one.

**Test.** The case, and the scripts of `test/sessions`.
