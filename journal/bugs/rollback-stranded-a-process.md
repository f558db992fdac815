# Going back to the previous release stranded an older process

Case: `hang-rollback-strands-an-older-process-at-the-next-restart`. Found by a model testing upgrades.

**How it showed.** After the next restart of PostgreSQL its clients got 57P03 for good. In
`loss-move-after-a-rollback-leaves-an-older-process-on-the-old-cluster` it ignored a reload, and confirmed rows on the old cluster.

**Cause.** It waited for directives that nobody gave. An earlier fix had caused it.

**Fix.** It chooses for itself if the newest process is of such a version.

**Cost.** None that was noticed.

**Test.** The case was run by hand, since it needs the previous release's binary.
