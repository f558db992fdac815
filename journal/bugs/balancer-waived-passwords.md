# Behind a local balancer a remote client was any role without a password

Case: `leak-remote-client-behind-a-balancer-is-a-role-without-a-password`. Found by a model checking stated limits.

**How it showed.** With a server that trusts the node, every client of a balancer on loopback counted as local. So did one whose PROXY header named no address.

**Cause.** The default rules went by the address alone.

**Fix.** With `drain-delay` or `proxy-protocol-from` they waive no password. A nameless client of a loopback balancer has the address 0.0.0.0.

**Cost.** Such a node needs a `trust` rule for roles without a password.

**Test.** The case.
