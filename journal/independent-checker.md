# Keeping the independent checker, and where it was wrong

**Problem.** A campaign that shares no code with the product was kept outside the project, so its improvements were lost, and it no longer passed. Each of its reports had to be traced to the product or to itself.

**Choice.** It is now [test/checker](../test/checker/README.md). One commit brings it in with the same judgments, and later ones correct it, each only where a direct connection or the manual shows it wrong.

## The product was wrong

| Report | Cause |
|---|---|
| 57014 with no cancel | [The client had been killed](bugs/error-killed-client-is-told-of-a-cancel.md) |
| 08007 after a cancel or a timeout at a commit | [The wait was given up](bugs/error-operators-cancel-of-a-waiting-commit-makes-its-batch-uncertain.md). One seed had 366 of those before the fix, and none after |
| A login got 57P03 amid cancels | [Its backend had been cancelled as it started](bugs/error-operators-cancel-of-a-starting-backend-refuses-a-login.md) |
| A row had a time 1.8 s after its arrival, in a crash | Its session had first waited to settle a doubt about a lost backend. That was [mended for another such wait](bugs/loss-mapped-clients-readings-are-skipped-after-a-stall.md) |
| A node asks for `USE` though all hosts answer | [Positions were compared across timelines](bugs/hang-node-that-has-missed-a-failover-and-its-return-asks-for-the-operator.md) |

## The checker was wrong

| Report | Why | Now |
|---|---|---|
| An `UPDATE` in a transaction found no row, though the stored one fitted | It had seen a commit whose wait for the standby was cancelled, and which a failover then lost. Played by hand, a direct connection got `UPDATE 0` and `COMMIT` too, a merged update waited, and the node ended the transaction's session at the failover | Outside merging, a count of 0 beside an uncertain write that a promotion may have undone is a sighting of a lost commit. Its session must then get no further answer |
| 08006 for a statement that "was not waiting for its Sync" | A row that a flush has rolled back, and its session then runs, is the last request on two links. When both broke, the one that closed later decided | It is enough that one link had left it open |
| Commits, or 08007 at a restart, during `PAUSE ALL NODES` | Another fault had sent a plain `RESUME`, which frees that node, as the manual says | The order counts for a node until such a `RESUME` is sent. A restart is then a crash for that node |
| 08007 for `CREATE TEMP TABLE` after a cancel | It commits, and waits for the standby | It counts as any other commit's 08007 there |
| 40001 on a borrowed backend, without `-lend` | Code that could reset a setting no longer keeps a whole database from lending | In a fault it is a known bug with any flags |
| 55000 for a setting that was never set | The manual has since stated that limit, for a session whose transaction has met a migration | It is a known bug for such a session, and still a violation for any other |
| In `migrations`, a prepared insert stored a domain's present default, and the direct one its former | PostgreSQL keeps a plan across `ALTER DOMAIN .. DEFAULT`, until anything has it planned again. Seed 3 comes to that after 148 migrations, which a busy machine may not reach | The answer after `DISCARD PLANS` is right too |
