# A drill that had restarted passed for a failover

Case: `loss-running-node-moves-to-a-drill-that-has-restarted-or-checkpointed`. Found by a model testing the operator's tools.

**How it showed.** Both servers were restarted. The node moved to the drill's, and 12 confirmed rows were gone.

**Cause.** A promotion was dated by the control file, which each start and checkpoint writes again.

**Fix.** The timeline's history file dates it. A role without `pg_monitor` goes by its first sight of that timeline, whatever the run, and the node asks the other hosts every 30 s so that this comes early.
A client's login that cannot read the date leaves the move to the proxy's own.

**Cost.** A login at each other host every 30 s.

**What remains,** by reading. Without `pg_monitor`, a drill that the node has not reached before its latest checkpoint or start.

**Test.** The case, in test/known/fixed.
