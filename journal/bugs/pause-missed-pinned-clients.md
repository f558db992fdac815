# Pinned clients wrote on after PAUSE

Case: `loss-pause-lets-pinned-clients-write`. Found by a model testing the operator's tools.

**How it showed.** After `PAUSE` had returned, a client with an advisory lock or a temporary table still committed on the old
primary. A planned switchover lost those acknowledged rows.

**Cause.** A pause only stopped new leases, and did not wait for pinned ones. A pinned client has its lease already.

**Fix.** A pinned lease *rests* between transactions, and must be roused before the next, which waits out a pause as a new lease
does. `PAUSE` waits for every lease that does not rest. The test that the backend still lives comes after that wait, so a client
whose server was stopped meanwhile gets the server's error, and not 08007.

**Cost.** Two turns of the pool's lock for each transaction of a pinned client. It caused
[a deadlock](pause-held-the-unlock-it-waited-for.md) with advisory locks.

**Tests.** `TestPauseHoldsPinnedClients`, `TestPauseWaitsForAPinnedClientsTransaction` and
`TestPinnedClientHeldDuringARestartIsNotToldThatItsOutcomeIsUnknown` in test/access.
