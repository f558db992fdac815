# A drill that had restarted passed for a failover

Case: `loss-running-node-moves-to-a-drill-that-has-restarted-or-checkpointed`. Found by a model testing the operator's tools.

**How it showed.** Both servers were restarted. The node moved to the drill's, and 12 confirmed rows were gone.

**Cause.** A promotion was dated by the control file, which each start and checkpoint writes again.

**Fix.** The timeline's history file dates it. A role without `pg_monitor` goes by its first sight of that run, and the node asks the other hosts every 30 s so that this comes early.
A client's login that cannot read the date leaves the whole choice to the proxy's own.

**Cost.** A login at each other host every 30 s.

**Still open** without that role: `loss-node-without-pg-monitor-moves-to-a-drill-that-has-restarted`. Keeping the first date across the drill's restarts was tried and undone: a rebuilt standby gets the same timeline again,
so a true failover was refused (`hang-real-failover-gets-the-date-of-an-earlier-drill`), and an upgrade forgot the date (`loss-upgrade-moves-a-node-to-a-drill-that-it-had-refused`, which now fails at its reboot just as the open case does). Nothing else that such a role may read tells two promotions apart.

A model testing the first form found two more, which are in test/known/fixed. The refused query ended the login (`hang-failover-is-never-followed-under-exit-on-error`), so that setting is now lifted for it.
And a client's search skipped the successor that it could not date (`loss-clients-dial-takes-the-old-primary-beside-its-answering-successor`).

**Test.** The case, in test/known/fixed.
