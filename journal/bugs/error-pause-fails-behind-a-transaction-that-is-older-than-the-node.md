# `PAUSE` fails behind a transaction that is older than the node

Case: `error-pause-fails-behind-a-transaction-that-is-older-than-the-node`, which is open. The manual had stated it, and a model gave it a case.

**How it shows.** It gives 55000 until that has ended.

**Why it stays.** The `COMMIT` of a killed predecessor may be on its way. [No mark](../orphans.md#what-stays) tells its backends from direct clients'. Nothing new was tried.
