# Max lag stands still in a site that is cut off

Case: wrong-max-lag-stands-still-in-a-site-that-is-cut-off

Found by a model testing the operator's tools.

**How it showed.** A site with a node and a standby loses its link to the primary. Readers there get ever older rows, and the lag is shown as 0.

**Cause.** A primary that the node could not ask counted as one that writes nothing.

**Fix.** The lag then grows, unless the time of the standby's last commit shows that it still gets some. See [lag-on-evidence](../lag-on-evidence.md).

**Test.** The case, and `TestStandbyIsCurrentIfAndOnlyIfThereIsEvidence`.
