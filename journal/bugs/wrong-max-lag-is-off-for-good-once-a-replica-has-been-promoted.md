# Max lag is off for good once a replica has been promoted

Case: wrong-max-lag-is-off-for-good-once-a-replica-has-been-promoted

Found by a model testing the operator's tools.

**How it showed.** Once a node has seen one of its reading standbys promoted, max-lag never works again, and the lag that is shown stands still.

**Cause.** The highest timeline that was ever seen hid all lower ones for good, and the lag then stood still.

**Fix.** Each host that takes writes has a trail of its own. A standby is measured against the latest of those that answer. See [lag-on-evidence](../lag-on-evidence.md).

**Test.** The case, and `TestStandbyIsCurrentIfAndOnlyIfThereIsEvidence`.
