# Section inherits upstream fenced and takes an old primary

Case: loss-section-inherits-upstream-fenced-and-takes-an-old-primary

Found by a model testing the operator's tools.

**How it showed.** A restarted node confirms rows on a replaced primary of a second cluster, because that section has inherited the first cluster's upstream-fenced.

**Cause.** The list of settings that a section does not inherit lacked `upstream-fenced`, which is a promise about one cluster.

**Fix.** It is on the list. `unproved-code` and `quiet-extensions` stay inherited: they say what the operator accepts and claim nothing of a cluster, and the manual has promised their inheritance.

**Test.** The case, and `TestSectionInheritsOnlyWhatNamesNothingInACluster`.
