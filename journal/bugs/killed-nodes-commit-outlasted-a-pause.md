# A killed node's commit that waited for the disk ended in a pause

Case: `wrong-killed-nodes-commit-waits-for-the-disk-into-a-pause`. Found by CI, in which `wrong-procedure-of-a-killed-process-commits-in-a-pause` failed once.

**How it showed.** CI kept only the case's name, and 24 runs on two cores were right. Reading gave two causes. The new case shows the first every time; which of them CI met is not known.

**Cause.** A pause gave the backends of a dead process 1.5 s to notice, unless they waited for a standby. One that waits for the log's disk does not look at its socket either. And the first listing took only sessions with a transaction, which a procedure lacks for a moment after each `COMMIT`.

**Fix.** A wait for the log counts as one for a standby does. Where the waits are hidden, the pause makes a commit of its own, with or without a standby. Every session that is not seen idle is a suspect.

**Cost.** Without `pg_read_all_stats`, a `PAUSE` within 1.5 s of a start waits out that time if any other role is connected.

**Test.** The case. The moment between two transactions has no test of its own, since nothing holds a backend there.
