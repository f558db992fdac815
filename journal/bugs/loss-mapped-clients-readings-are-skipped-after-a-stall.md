# A mapped client's readings were skipped after a stall

Case: loss-mapped-clients-readings-are-skipped-after-a-stall

Found by a model testing `role-map` under faults.

**How it showed.** Devices wrote under a key with a rounded `now()`, with `DO NOTHING`. After a stall of four seconds, all but one reading of each were skipped, with no error.

**Cause.** A fix caused it: each request of a mapped client waits for a check of its membership. That wait came before the request's arrival was noted, so it counted as no hold.

**Fix.** A request begins as soon as it is read, ahead of anything that may wait. The wait for a lost backend's proofs stood in the same place, and now counts too.

**Test.** The case.
