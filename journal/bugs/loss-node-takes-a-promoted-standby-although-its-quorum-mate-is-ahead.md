# Node takes a promoted standby although its quorum mate is ahead

Case: loss-node-takes-a-promoted-standby-although-its-quorum-mate-is-ahead

Found by a model testing the operator's tools.

**How it showed.** The node takes a promoted standby although another listed standby answers, is ahead of it, and has rows that the node has confirmed.

**Cause.** A standby that was ahead was excused if the candidate had what the last health check had seen, which may be a second old.

**Fix.** A standby that has a commit which the candidate lacks bars it, whoever has confirmed that. See [confirmed-commits](../confirmed-commits.md).

**Test.** The case, and `TestSuccessorIsTakenIfAndOnlyIfItHasTheCommits`.
