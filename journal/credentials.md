# One source for a password, and OpenSSL's rules for certificates

Twelve cases had three mistakes: the node's own password had two sources, a new source was taken untried, and certificates were judged by Go's rules.

## Trying a source at a reload

| Option | Why not, or why |
|---|---|
| Only keep the old passwords until they are refused | A typo then shows at the next rotation, far from its cause |
| Fetch and log in for each role at each reload | An operator may put the next password in place ahead of the rotation, and the manual allows that. A reload for another setting would also fail while the source is down |
| **Fetch for each role that is new to the source, and log in only if no password is known to work** | Chosen. It costs such a reload one short login for each of those roles, outside `max-backends` |

A server that cannot be asked, or whose `pg_hba.conf` keeps the role out of every database, fails no reload: that says nothing of the password.

## Who judges the console in an outage

Letting only current standbys judge is the simplest rule. But a node that waits for `USE` has no current host, and an operator who is locked out cannot end the outage.
So a host that may be stale judges the node's own role if it accepts the password that the settings give now, which shows that it has the rotation. That also serves tokens, which differ at each fetch.

Where the database trusts the proxy, a login shows nothing. A standby then admits only clients that need no password, unless the settings have one.
The host that awaits `USE` still judges there, with the password that it has stored, since nothing else could let a remote operator in.

## Certificates

The judge for the server's certificate already had OpenSSL's tests of purpose, so both sides now share it. One difference stays on purpose: `sslrootcert` may end at an authority that is no root, since the operator has chosen it and no client gains a role by that.
A seeded test draws subjects, usages and signers, and compares the roles that each certificate opens with a real server's.
