# A node missed a failover after its own password was reloaded

Case: `hang-failover-after-password-reload-never-ends`. Found by a model testing the operator's tools.

**How it showed.** The proxy's own password was changed and reloaded. At a later failover the node stayed unready, and inserts got 53000 until it was restarted.

**Cause.** The reloaded password was tried only once the old one had been refused. But while the known primary does not answer, a dial reports that, and not another host's refusal.

**Fix.** While no primary answers, the health check tries both passwords in turn.

**Cost.** In such an outage the right password is tried half as often, so the node may find the primary a second later.

**Test.** `TestFailoverIsFollowedWithAReloadedPassword` in test/access, which failed without the fix.
