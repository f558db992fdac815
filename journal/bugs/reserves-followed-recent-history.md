# Reserves and refusals followed recent history

Cases: `hang-locked-table-stalls-another-database`, `hang-inserts-behind-blocked-reads-shut-out-another-database`,
`hang-first-insert-starves-after-two-falls-of-the-share`, `wrong-logins-are-refused-after-a-full-server-has-room`,
`wrong-cached-login-leaves-a-stale-connection-limit`, `wrong-replication-connection-exceeds-max-backends`.

**Cause.** The flushes' reserve was what they had wanted in the last half second, or nothing after a minute. The spare places
followed the number of logins, and went to any queue without a lease, so a blocked database's own insert took the last.
Three counters remembered the leases from before a fall of the node's share. A refusal answered requests that came after it.

**Fix.** [fixed-reserves.md](../fixed-reserves.md). A refusal now answers only the requests that are older than the dial; later ones wait for the
next, within a second. While the server counts as full, a waiting login dials once a second, even beyond an automatic share.
A replication connection that gets no place is refused, and a place is kept for a standby that all may be waiting for.

**A wrong first try.** That dial beyond the share counted as a surplus while it was under way. So a working backend was closed for it, and a
rival took its place: `TestFullServerCostsNoWorkingBackends` failed. Dials no longer count as surplus.

**A limit.** With a `max-backends` of 4 or 5 no place is kept for a standby. If all backends wait for it, it gets 53300 and must connect directly.
Nothing has run then. The other choice was the look-ups' only place, without which neither the console nor the health check works.
