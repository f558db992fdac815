# A streamed result took no barrier

Case: `loss-function-call-with-a-large-result-takes-no-barrier`. Found by a model testing what passes through.

**How it showed.** Under `synchronous_commit = off`, a crash lost the rows of FunctionCalls whose results had over 32 KiB.

**Cause.** Two of our fixes met: one made a call's reply the sign that it had run, and the other streamed large replies past that place.

**Fix.** A streamed reply is noted like any other. Its ReadyForQuery waits for the barrier; the result itself leaves before the commit, as it does directly.

**Cost.** None.

**Test.** The case.
