# A BEGIN that a pause had held escaped its timeout

Case: `wrong-begin-held-in-a-pause-escapes-its-idle-in-transaction-timeout`. Found by a model testing [a fix](begin-in-a-pause-started-the-servers-timers.md).

**How it showed.** A pinned client that hung behind such a `BEGIN` kept its lock.

**Cause.** Only its next statement sent that `BEGIN`.

**Fix.** It is sent within a second of the pause's end.

**Cost.** None.

**Test.** The case, in test/known/fixed.
