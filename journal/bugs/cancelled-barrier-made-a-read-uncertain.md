# A cancelled barrier made a read uncertain

Case: `wrong-read-is-uncertain-after-a-cancel-of-its-barrier`. A fault campaign that cancelled all backends gave one read 08007. Its logs were gone, and a model found this way to it from the code.

**How it showed.** A read at a low `synchronous_commit` got 08007, and its session ended, when an operator cancelled all that waited for the standby.

**Cause.** Since an earlier fix such a read waits for a barrier, in case its proof is wrong. Any failure of that counted as a loss.

**Fix.** For work that is proved to store nothing, a cancelled barrier is taken again, unless the standby is known to be away.

**Cost.** While a standby is connected but stalled, such a cancel does not free the read.

That campaign also flagged "This statement has not run" with no fault near. In all three such reports of a new run, the request before had spanned a crash or a termination, and was answered just after it.
The session ends at its next request, as a direct one would have at the fault.
