# Clients with an old password

**The problem.** Directly, a session outlasts a change of its password until the operator terminates the role's backends (a purge). Here a client
has no backend, and needs new ones for as long as it lives. So the node must lend it the newest password, and yet end it at a purge.

The first design inferred purges: any terminated backend counted as one unless an older backend survived, and any time without a backend counted too.
That took ten fields, a review a second after each loss, and three kinds of background work. Ten open bugs were about passwords.

| Option | Outcome |
|---|---|
| A client uses only backends that were open when its own password last worked | Rejected on paper. A batch holds rows of many clients, so merging would split by password. And the old backends would be the old clients' only ones for good, so a rotation would end in errors once pins had used them up |
| Count `sessions_killed` in `pg_stat_database` | Rejected. A purge that finds no backend of ours moves no counter |
| Log in with no client's password (`trust`), and never evict | All ten cases were right in an earlier trial, but only `KILL` would throw an intruder out |
| **A client stays while its login has a backend that was open when its password last worked, and may use any** | Chosen. A purge after the change ends all of those, whatever is opened meanwhile |

The rule is `login.Standing`, which does no I/O. Two things move a password's date forward, so that the oldest backend is not precious for ever:

- A backend that outlives another's opening by a minute shows that no purge missed that other.
- When the node itself closes the last backend that vouches, the others take over, unless the server has terminated one in the last minute.
  Without this, a full node would evict the one idle old backend first, and end all clients with tokens.

The second is the weak spot. A slow purge can miss an intruder if the node closes every backend that the purge has listed before the first is hit, and opens another
meanwhile. The node keeps an idle backend for older clients while it has room, which makes that a matter for full nodes. The first design had the same gap.

An idle backend's end is seen on its socket. While only leased ones vouch, the node asks the server for its processes before each new backend serves, and twice a second.
Where the server trusts the node, the stored password is looked up when no idle backend vouches.

A lifted read-only default follows the same rule. The proposal was to give those readers no new backend, but then four readers that each open a transaction would wait for one.
A default that is turned *on* stays stricter, since a backend opened during the purge would write behind the fence.

**Measured** on PostgreSQL 18 with a throwaway script, a run or two each on a busy machine. Eight clients of another role were at work, and two loops pinned backends and left.

| Load | First design | This one |
|---|---|---|
| 8 purges of 5 old clients each, at once or one backend at a time, SCRAM: survivors on 8 and on 40 backends | 1 and 1 | 0 and 0 |
| 24 changes of password, a client staying from each: ended on 40 backends, SCRAM and tokens | 0 and 0 | 0 and 0 |
| The same on 8 backends | 0 and 11 | at first 24 and 24; in the end 0 to 3 in four runs, and 0 in two |

The first try was wrong about full nodes. The idle backend that is kept for older clients was the only idle one, so each request took it at once, and the last live backend then
closed while its successors were still logging in. Counting those logins as heirs would have reopened a gap for a purge. Now a request waits 250 ms for any other backend first.
That still ended up to 18, when a pin took the role's only backend. So a request that pins now leaves a login's last backend to its other clients, and is itself ended if
no other can be opened. On 6 backends that load ends 4 to 12 clients. The first design was measured with the earlier budget, and not on 6.

**A hole that the same load found** under the race detector: 4 of 40 old clients outlived one purge. A login that has read the old password, but is not yet listed under its role,
is missed by a purge. Directly that saves one session; here that backend vouched for all. `TestLoginThatAPurgeMissesServesNoIntruder` stages it. So when a backend is terminated and none older is left,
the younger ones, if under a minute old, serve no further lease. After that, none of 320 survived in eight runs.

**What became of the cases.** Four about passwords and two about lifted defaults are right. A backend with a stale type is no longer kept for want of a password, which ended a leak.
That case and five more are one stated limit, a client that can get no backend:
after a restart (which ends direct clients too), after its role's only backend is terminated, when pins hold all, when its options have none, and when other roles have taken all.
In the last, the node could open a backend with the newer password. But a purge in that gap leaves no trace, so it cannot tell the client from an intruder.

**Tests.** internal/upstream/login, and standing_test.go and purge_test.go in test/access.

## A further attempt

The five cases are back. One, and that of the stale type, are [fixed](bugs/only-backend-took-old-clients-with-it.md). The rest was reasoned, and not tried:

| Case | Why it is open |
|---|---|
| `wrong-restart-ends-idle-client-with-older-password` | No bug, and now `limit-restart-ends-a-client-with-an-old-password`. A restart ends a direct client too, so an operator may use it as a purge. Keeping the client would keep an intruder |
| `wrong-new-password-ends-clients-whose-role-has-no-backend` | A purge that finds no backend changes nothing on the server. So the node sees the same with and without one, and must end the client in both |
| `wrong-pins-end-the-other-clients-of-an-expired-password` | Each pin needs a backend that was opened while the password worked. Any client may come to need one, so that is a backend for each client |
| `wrong-tenant-without-a-backend-is-ended-after-password-change` | The same for each set of startup options. Reserving the whole budget only moves the threshold. Giving another backend the options by `SET` makes `RESET` drop the tenant, which is a wrong answer in place of a refusal |
