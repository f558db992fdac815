# After a failover and its return, nodes asked for the operator

Case: `hang-node-that-has-missed-a-failover-and-its-return-asks-for-the-operator`. Found by a model checking a record of clients under faults.

**How it showed.** Two failovers within three seconds brought the primary back to its first host, and lost some unconfirmed commits. All three nodes said that it "lacks rows that" its new standby has, until `USE`. 0.4.0 has the same rule.

**Cause.** A server at the old primary's address counts as restored, not promoted, so a standby's position is compared with the missing commit's. This standby's was on the new timeline.

**Fix.** A standby that streams on the candidate's timeline, where that is later than the old primary's, has none of the missing commits.

**Test.** "a failover and its return, both unseen" in `TestChoose`.
