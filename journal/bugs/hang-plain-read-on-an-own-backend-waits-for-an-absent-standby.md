# A read on an own backend waited for an absent standby

Case: `hang-plain-read-on-an-own-backend-waits-for-an-absent-standby`. Found by a model testing own-backend under faults.

**How it showed.** With the standby away, a plain `SELECT` of a role in `own-backend` hung if anything had committed meanwhile.

**Cause.** [Unchecked reads are spared that wait](unchecked-read-waited-for-the-standby.md), but not an owner's, and such a client counts as one.

**Fix.** It is spared until it has run something that would make any client an owner.
