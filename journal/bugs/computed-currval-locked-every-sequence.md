# A computed `currval()` locked every sequence of its session

Case: `wrong-computed-currval-locks-every-known-sequence-and-fills-the-lock-table`. Found by a model testing the bounds on memory. [Another fix](currval-was-forgotten-past-64-sequences.md) caused it, and no release has it.

**How it showed.** Twelve transactions locked 2,000 sequences each, and the server's table of locks filled.

**Cause.** The survey tried each sequence that a call might mean, and such a lock lasts until the transaction ends.

**Fix.** It tries about 64. The counts of pages read show any other draw of the lease. A pinned client's values are read back after each transaction, so that holds for it too.
It does not for an owner, nor for a draw from a pinned backend's cache. Those get only the values that were tried: the latest, and those that the call names.

**Cost.** Their call with a computed name fails with 55000 for an older sequence: `wrong-owners-computed-currval-fails-past-64-sequences`. At first any pinned client's did (`wrong-pinned-clients-computed-currval-fails-past-64-sequences`). The released version could give a value there, but did not know it to be current.

**Tried for that.** [A patch](../whole-survey.patch) tries all the sequences, 64 in a transaction, which made the case right. But it needs a backend with nothing begun.
The same call in the extended protocol still got 55000 on 15 and 18, since its Parse has begun the transaction, and so would one in a block. It was not kept.
What is left is such a survey ahead of each of an owner's transactions, at a round trip for every 64 sequences, for a call that hardly any makes.

**Test.** `TestCurrvalLocksFewOtherSequences` and `TestPinnedClientHasCurrvalOfManySequences`.
