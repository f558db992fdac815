# A standby upstream refused all standbys

Case: `hang-standby-upstream-refuses-all-standbys-after-a-promotion`. Found by a model testing the cluster under faults.

**How it showed.** Logins got 57P03 until a restart, beside a healthy standby.

**Cause.** A promotion between two queries of a login left a timeline that no standby reports.

**Fix.** Such a login fails.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
