# Max lag never leaves a standby that cannot follow

Case: wrong-max-lag-never-leaves-a-standby-that-cannot-follow

Found by a model testing the operator's tools.

**How it showed.** A standby that has stayed on the old timeline is shown with no lag, and serves its stale rows without limit.

**Cause.** Positions were compared whatever their timelines.

**Fix.** A standby's position counts only once it is known to be on the primary's timeline, and no longer once it has been seen past the primary. See [lag-on-evidence](../lag-on-evidence.md).

**Test.** The case, and `TestStandbyIsCurrentIfAndOnlyIfThereIsEvidence`.
