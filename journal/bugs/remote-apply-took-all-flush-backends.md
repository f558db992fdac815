# Flushes under remote_apply took all backends

Case: `hang-remote-apply-clients-take-all-flush-backends-from-the-others`. Found by a model testing merged writes.

**How it showed.** While a standby's replay was paused, an insert at the default level got 53000.

**Cause.** Each queue may have three quarters of the flushes' backends, so two that waited for the replay had all.

**Fix.** All flushes of clients that have set `remote_apply` share those three quarters. A role's or the server's default is not counted.

**Cost.** A load of only such clients has a quarter fewer flushes at a time.

**Test.** The case.
