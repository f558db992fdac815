# Standby upstream cannot return to a cluster that it has left

Case: hang-standby-upstream-cannot-return-to-a-cluster-that-it-has-left

Found by a model testing the operator's tools.

**How it showed.** After a move to another cluster is rolled back, a standby upstream refuses all readers until the node is restarted.

**Cause.** A standby upstream dropped every standby of a cluster that it had left, without a word, and nothing lifted that.

**Fix.** It returns when the primary's upstream has, or in a pause once its last standby is no longer listed. Otherwise it says why not.

**Test.** The case.
