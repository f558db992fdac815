# Which server may follow the primary

The [roll call](roll-call.md) has replaced the first of these rules.

**Problem.** Any writable host would do unless its timeline was lower, and clients stayed unless a health check had seen what was lost. Six cases lost rows or hid a loss.

## The same timeline at another address

Refusing all such moves was tried, and stops a failover by a mirrored disk. Refusing only a server that lacks commits passes an old primary that has got ahead, and an idle copy.
So there are three tests: the node has not left it, it started after the primary was last seen, and it lacks nothing. The start is taken from its uptime, so no clocks need agree.

## Another cluster in a pause

The strict rule is that the old host must be taken off the list. It would end the documented move for nodes whose `upstream` is a flag. So a paused node notes the hosts that take writes
beside its primary, and refuses only those. A host that becomes writable while the primary is down is that very procedure.

## Who stays

| Option | Outcome |
|---|---|
| Each commit reports its position in the log | Exact for writers, but readers see lost commits too, and it costs every request. Not tried |
| End all clients at each failover | Safe, and ends idle clients for nothing |
| **End those answered since the last check that the new server has** | Chosen |

While no transaction ends, the position that a successor needs stays, so an idle server's log ends nobody. A pause checks once all is quiet, and a fenced primary that still answers is
asked once more, so a switchover keeps its clients. A synchronous standby is trusted only if it was the only one: the new primary does not show which it was.

The log also grows by hint bits. With checks half a second apart, that ended a client in 4 of 6 switchovers that had lost nothing (`wrong-read-only-role-hides-demotion`, on a busy machine).
So a node also checks as soon as its work pauses.

What cannot be told: a server at the same address and timeline is taken for a restart, unless it lacks what a check has seen. A restored one that has since run more transactions than it lost passes that test.

## Where libpq does the same

Once an address of a name has answered as a standby, libpq 15 and 18 go on to the next host, and not to that name's next address. They wait `connect_timeout` at a dead host that is listed ahead of the primary, and never tell clusters apart.
