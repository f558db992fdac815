# Failover drops a row confirmed through a function or with

Case: loss-failover-drops-a-row-confirmed-through-a-function-or-with

Found by a model testing the fixes for failovers. 0.4.0 has it too; the first fix was incomplete.

**How it showed.** The node took a standby that lacked a row just written by `WITH`, a function or `COPY`.

**Cause.** Only four command tags counted as writes, and no transaction that had met an unlogged table.

**Fix.** Any committed statement counts that is not proved to store nothing. A flush that has met an unlogged table counts where no standby is synchronous.

**Test.** The case.
