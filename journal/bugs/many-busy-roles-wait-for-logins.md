# Hundreds of busy roles wait for logins

[Since fixed](../many-roles.md). Case: `hang-some-of-many-busy-roles-starve-and-get-53000`. Found by a model testing a role for each tenant.

**How it shows.** With 260 busy roles on 24 backends, a few inserts wait for 30 s and get 53000.

**Cause.** Each turn costs a login, and three busy cores made about 40 a second. The order is fair: of some 1,500 requests that waited in 35 s, two thirds took 10 to 20 s, and six took longer.

**Tried.** Before a backend made way, it also served its login's other kind of request. One run of each:

| | Logins | Waits over 10 s | Over 20 s | Longest |
|---|---|---|---|---|
| Without | 1,774 | 1,111 | 14 | 23.0 s |
| With | 1,585 | 498 | 6 | 21.5 s |

The longest wait hardly fell, and the lease passed by the budget's reserves, so it was not kept. A backend serves one role, so a round takes a login for each, and enough roles outlast any timeout.

**Kept, and only a part of a fix.** Two logins at a time for each class left the server's cores to the roles that had a backend. A request that has waited for 3 s now has its login made at once (`TestRequestThatHasWaitedLongEvictsBesideOthers`).
The case, on 18, on three cores of a very busy machine:

| | Answers | Refused | Longest wait |
|---|---|---|---|
| Before, two runs | 24,532; 41,474 | 174; 29 | 30 s |
| After, two runs | 4,381; 3,646 | 0; 0 | 21 s; 23 s |

**Cost.** The few roles that had a backend got most of those answers, so such a node answers far fewer in all, and its server does little but logins. A round still takes a login for each role, so the case stays open for more roles or a slower server.
Nothing is left to try but to let a request outwait its limit.
