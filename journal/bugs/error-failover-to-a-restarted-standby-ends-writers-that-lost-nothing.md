# A failover to a restarted standby ends writers that lost nothing

Case: `error-failover-to-a-restarted-standby-ends-writers-that-lost-nothing`, which is open. The manual had stated it, and a model gave it a case.

**How it shows.** They get 57P01, as direct clients are ended.

**Why it stays.** A server that has restarted may be another copy, which has given the same IDs to other transactions; see [the evidence for staying](../evidence-for-staying.md). Nothing new was tried.
