# A stalled balancer lost a drain's goodbye

**How it showed.** `TestRollingRestartFailsNoInsert` failed in 1 of 12 runs on an overloaded machine: lib/pq got a reset for inserts that had not run.

**Finding it.** Eight busy loops on the test's one core gave no failure in 10 runs. Stopping one program at a time did: with HAProxy stopped again and again for 0.5 to 1.5 s, 6 of 10 runs failed in the same way.
The first failure kept no log, so that it had this cause is inferred.

**Cause.** While HAProxy has no turn, all its clients look idle. After a second the node sent them 57P01 unasked, and closed 10 ms later. HAProxy then sent both in one packet,
and [the firewall rule](../balancer.md) drops any packet with a close. A refusal's close, a second behind it, could be caught the same way.

**Fix.** Behind a balancer, a drain lets the client close first, and waits 3 s for that, or 4 s behind an unasked goodbye. A request that crosses such a goodbye gets just ReadyForQuery.
asyncpg and postgres.js [need the close at once](goodbye-long-before-the-close.md), use the port that has no such rule, and are known by their logins.

| Build | Runs that failed under those stops |
|---|---|
| Before | 6 of 10 |
| The wait only behind an unasked goodbye | 1 of 15 |
| Behind a refusal too | 0 of 30 |

**Tried.** A rule that clears the packet's FIN flag would need no wait. On the test machine the goodbye was still lost with it.

**Cost.** A drain with idle clients takes 4 s longer. A balancer that stalls for longer than the wait still shows a reset.

**Test.** `TestDrainGivesABalancerTimeToPassAGoodbyeOn` in test/operation.
