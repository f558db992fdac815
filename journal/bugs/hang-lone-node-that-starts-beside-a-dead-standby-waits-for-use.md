# A lone node that starts beside a dead standby waits for `USE`

Case: `hang-lone-node-that-starts-beside-a-dead-standby-waits-for-use`, which is open. The manual had stated it, and a model gave it a case.

**How it shows.** It serves nobody, where libpq goes on.

**Why it stays.** An old primary beside its silent successor [looks the same](../what-no-node-can-know.md). Nothing new was tried.
