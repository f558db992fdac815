# A node stayed with a primary that had been replaced

Cases: `hang-node-stays-with-fenced-primary`, `wrong-read-only-role-hides-demotion`. Found by a model testing the operator's tools.

**How it showed.** After a switchover a node stayed unready for good if the old primary was fenced by its `pg_hba.conf`. If it was made read-only,
and the proxy's own role had a default for `default_transaction_read_only`, the node stayed ready and served stale reads.

**Cause.** Any refusal from the known primary ended the search among the hosts. And a role's default hides the configuration file's value,
which only a superuser can read otherwise.

**Fix.** When the proxy's own login is refused, the search goes on, and takes only a host on a later timeline. While the own login has
that default, the node looks for such a host every two seconds. A client's refused login still goes to no other host.

**Cost.** In the second case, one login on each standby every two seconds.

**Test.** `TestNodeLeavesAFencedPrimaryOnlyForItsSuccessor` and `TestSwitchoverIsFollowedThoughTheProxysRoleIsReadOnly` in test/access.
