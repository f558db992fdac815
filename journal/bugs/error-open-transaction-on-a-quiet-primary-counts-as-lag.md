# Open transaction on a quiet primary counts as lag

Case: error-open-transaction-on-a-quiet-primary-counts-as-lag

Found by a model testing the operator's tools.

**How it showed.** All readers of a standby are ended for max-lag, and new ones are refused, although it has every commit and has replayed all that it can.

**Cause.** Any growth of the primary's log counted, though it may end in the middle of a record, which no standby can apply.

**Fix.** Only a look that finds a new commit counts, and a standby that has received the log and has those commits is current. See [lag-on-evidence](../lag-on-evidence.md).

**Test.** The case, and `TestStandbyIsCurrentIfAndOnlyIfThereIsEvidence`.
