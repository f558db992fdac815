# An absent standby shut out backups

Case: error-absent-standby-section-shuts-out-backups-of-the-only-cluster

Found by a model testing the fixes to lending and routing.

**How it showed.** With one cluster, and a section for a standby that was down at the node's start, `pg_basebackup` got 3D000.

**Cause.** A fix caused it: that for [a backup of the wrong cluster](wrong-base-backup-of-a-section-copies-the-default-cluster.md) took a section that had reached no server for another cluster.

**Fix.** Such a section is of the default's cluster if the two list a common host.

**Test.** The case.
