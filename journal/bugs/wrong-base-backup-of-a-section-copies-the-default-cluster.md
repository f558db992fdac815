# A backup of one cluster copied another

Case: `wrong-base-backup-of-a-section-copies-the-default-cluster`. Found by a model testing the operator's tools.

**How it showed.** With a second cluster in a section, `pg_basebackup` of 15 and 16 copied the default cluster whatever its `dbname`, and exited with 0. A standby of any version was sent there too.

**Cause.** Those clients ask for the database `replication`, and each name that is not listed went to the default upstream.

**Fix.** Physical replication under that name gets 3D000, unless an upstream lists it or all upstreams are known to have one system identifier. Nothing that such a client sends names a cluster, so the case now demands the refusal, and not a stream.

**Test.** The case.
