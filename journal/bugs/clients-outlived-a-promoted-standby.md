# Clients outlived the promotion of their only standby

Case: `hang-clients-outlive-the-promotion-of-their-only-standby`.

**How it showed.** They stayed connected, and each statement got 57P03 after 30 s. A direct connection stays too, and can then write.

**Cause.** Clients were disconnected only when the node met the next standby. With none, they waited, although no server could ever have served them again.

**Fix.** They are disconnected when their server says that it is no standby. That also ends the transactions that are open there.

**Not taken.** Disconnecting them in any outage: a standby that was only out of reach may serve them again.
