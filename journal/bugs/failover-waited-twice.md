# A failover from a silent primary waited for two timeouts

**How it showed.** The primary's packets stopped, and its standby was promoted at once. A new client stored its first row after 10.3 s, and after 5.0 s with libpq alone.

**Cause.** The health check waited for `connect-timeout`. The search then tried the hosts in turn, and began with the one that had just failed.

**Fix.** Once the primary has been silent that long, the proxy's own login tries all hosts at once, and a promoted standby does not wait for the old primary.
That alone still gave 10.3 s, since other dials were waiting at the old host. So those start again when the primary is found elsewhere: 5.3 s.

**Not taken.** Always trying all hosts at once. A copy that someone promoted for a test could then answer before a healthy primary, and every backend would cost a login on each host.

**Test.** `TestSuccessorDoesNotWaitForASilentPrimary` in internal/upstream/backend.
