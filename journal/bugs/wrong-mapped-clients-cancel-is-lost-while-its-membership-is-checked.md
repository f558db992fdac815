# A mapped client's cancel was lost

Case: wrong-mapped-clients-cancel-is-lost-while-its-membership-is-checked

Found by a model testing `role-map` under faults.

**How it showed.** A client cancelled its insert while the link to the server stalled. The insert ran all the same, and committed.

**Cause.** That of [the skipped readings](loss-mapped-clients-readings-are-skipped-after-a-stall.md). The request had not begun, so the cancel met a session that seemed idle.

**Fix.** The same. In a block the cancel finds the backend idle, so the node fails the statement itself. The error comes once the check has ended, since nothing may run without it.

**Test.** The case, outside a block and in one.
