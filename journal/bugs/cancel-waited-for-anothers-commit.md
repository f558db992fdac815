# A cancel waited for another row's commit

No case. A model that read the code named it as a lead, and a simulation showed it.

**How it showed.** A blocked row's cancel was not acted on while its batch mate's commit waited, as for a standby. If its lock went meanwhile, the row was stored.

**Cause.** A client whose row started a flush of up to eight rows ran that on its own goroutine, which is also the one that withdraws the row.

**Fix.** A client runs only a flush of its own row.

**Cost.** Flushes of two to eight rows start another goroutine. Not measured.

**Test.** `TestCancelIsNotHeldUpByAnotherRowsCommit` in internal/merge, under a fake clock.
