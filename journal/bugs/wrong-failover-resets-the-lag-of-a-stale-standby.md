# Failover resets the lag of a stale standby

Case: wrong-failover-resets-the-lag-of-a-stale-standby

Found by a model testing the operator's tools.

**How it showed.** At a failover a standby upstream moves to a standby that is far beyond max-lag, and shows its lag as 0.

**Cause.** A higher timeline dropped all that was known of the log, and lags were counted from the promotion.

**Fix.** Each standby keeps the time when it was last known to be current, across primaries. See [lag-on-evidence](../lag-on-evidence.md).

**Test.** The case, and `TestStandbyIsCurrentIfAndOnlyIfThereIsEvidence`.
