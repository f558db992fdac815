# A replication client held up a pause, or kept its place

Cases: `hang-pause-waits-for-a-replication-client-at-its-barrier`, `hang-pause-waits-for-a-subscriber-that-stalls-in-its-first-copy`, `wrong-frozen-consumer-keeps-its-place-and-shuts-out-its-successor`. Found by a model testing the operator's tools and replication.

**How it showed.** `PAUSE` did not return, though it had ended the WAL sender. A frozen consumer's successor got 53300.

**Cause.** The relay was waiting at a barrier, or in a write with no deadline, and so never saw its server end.

**Fix.** A pause that ends the process also ends those waits; at a barrier the client gets 08007. Each write has `client-stall-timeout`.

**Tried.** Leaving the gate before the barrier was rejected: a success could then follow a `PAUSE` that had returned, for a commit that was not yet on disk.

**Tests.** The cases.
