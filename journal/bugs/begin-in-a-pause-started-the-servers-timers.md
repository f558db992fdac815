# A BEGIN in a pause started the server's timers

Case: `wrong-pause-ends-a-lock-holder-by-its-idle-in-transaction-timeout`. Found by a model testing [a fix](refused-begin-wedged-drivers.md).

**How it showed.** A pause that outlasted `idle_in_transaction_session_timeout` ended a pinned client, and freed its lock.

**Cause.** Its `BEGIN` was let through to the server, and its next statement held.

**Fix.** The node answers that `BEGIN` itself, and sends it once the pause is over.

**Cost.** None.

**Test.** The case, in test/known/fixed.
