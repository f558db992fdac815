# A run of savepoints put off its `BEGIN`

Case: `wrong-savepoints-keep-a-transaction-from-starting`. Found by following a model's lead. [Another fix](timeout-ended-a-session.md) caused it, and no release has it.

**How it showed.** A client opened and released empty blocks every 30 ms. Its `transaction_timeout` of 300 ms never came, and `now()` was late.

**Cause.** The node answers those, and sent the `BEGIN` only after a silence of 100 ms.

**Fix.** It also tries behind each one that comes over 100 ms after the `BEGIN`.

**Cost.** While no backend is free, each of those holds the client's next request up for 100 ms.

**Test.** The case.
