# A remote client needed no password behind a local balancer

Case: `leak-remote-client-needs-no-password-behind-local-balancer`. Found by a model in an earlier test of 0.1.0.

**How it showed.** With a balancer on the node's host and a database that trusts the node, a remote client logged in as a superuser with no password.

**Cause.** The default rules trusted every loopback peer.

**Fix.** Without an `hba-file`, a loopback client proves the password of a role that has one, expired or not.

**Cost.** Local clients that relied on trust need the password or a `trust` rule, and such logins need a look-up.

**Test.** `TestLoopbackClientProvesThePasswordOfARoleThatHasOne` in test/access.

**Not covered.** A role with no password, or any role if the proxy may not read stored passwords, is still trusted on loopback. Nothing tells a
balancer from a local client, and a local server that trusts must work with no flags. `check` warns of the second.
[balancer-waived-passwords](balancer-waived-passwords.md) closed that where the settings show a balancer.
