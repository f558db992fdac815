# What a remembered login is good for

**The problem.** A trial login was remembered for five seconds under a stamp, and the stamp was a list of what had once gone wrong. Models testing logins found four more things
that it lacked. Three other cases showed clients that outlasted a purge, because a backend that opened afterwards vouched for them.

## New logins

| Option | Outcome |
|---|---|
| Try every login | Exact, but each then costs a backend, which is what a pool is there to avoid. Kept for where nothing else is exact |
| Add the four to the stamp | Leaves a changed password, which a node without `pg_authid` cannot see, and a token that the server checks elsewhere |
| **Remember a trial only while the node can read all that the server tests** | Chosen |

The stamp asks for the right to each catalog in the same query, so a hardened database logs no errors, and a stamp with a gap remembers nothing. With a superuser's URL a login costs one query, and a second if it has a password.

## Clients from before a purge

| Option | Outcome |
|---|---|
| End all clients when their last backend is terminated, as directly | Rejected on paper. A restart, or one terminated backend of a quiet role, would end every idle client |
| Let a backend vouch only from the start of its login | Mends the full node, but not a change that is committed after the purge |
| End the clients if a role is being changed at the purge | Rejected on paper. The lock does not say which role, so a secrets manager would end bystanders |
| **Put the clients in doubt, and confirm them by a later look** | Chosen |

The look comes before a new backend serves, and then at doubling intervals. For a minute after a termination it credits only backends that are a minute old, since the change may yet follow.
If it meets an uncommitted change that may be this role's, backends of unvouched clients are closed after each lease, so the server judges each statement by a login.

The first try marked a backend as spent when it was leased. The test still failed: one that had been opened and never leased waited in the pool across the commit. Now none is parked.

**What remains.** If the operator terminates first and changes the password later, an old client runs until the next look. Directly it could log in again in that gap, and stay.
