# A serializable default shut a standby upstream

Case: `wrong-standby-is-unusable-where-serializable-is-the-default`. Found by a model trying public reports.

**How it showed.** Each login got 57P03, even one that asked for `REPEATABLE READ`.

**Cause.** The node's own queries ran at the default level, which a standby refuses.

**Fix.** Where they turned `DEFERRABLE` off, they now ask for `READ COMMITTED`, and they do so on every standby.

**Cost.** On a standby, one more statement ahead of some of the node's own.

**Tests.** The case.
