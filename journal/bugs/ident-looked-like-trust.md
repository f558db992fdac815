# A server that admitted the node by ident let any local client in

Case: `leak-ident-of-the-node-admits-any-local-client`. Found by a model checking stated limits.

**How it showed.** Any user of the node's machine got the roles that the server grants to the node's own system user.

**Cause.** On the wire `ident` is `trust`.

**Fix.** From 16 on a trial reads `SYSTEM_USER`, which is NULL only for `trust`. On 15, and for replication, an `ident` line in `pg_hba_file_rules()` counts.

**Test.** The case.

**Limit.** 15 tells the method only to its log. If the node may not read the rules either, nothing that it can ask differs between the two.
