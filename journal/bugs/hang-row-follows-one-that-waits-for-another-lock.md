# A row followed one that waited for another lock

Case: hang-row-follows-one-that-waits-for-another-lock

**Found by** a model testing rows that wait for locks. The fix for [hot keys](../after-a-lock.md) had caused it, and no release has it.

**How it showed.** A trigger counted rows by a computed key. While one row waited long for its counter, a row for another counter was stored up to 7.7 s after its own lock had gone.

**Cause.** All rows of such a function counted as having one lock, so the second asked for no backend and only tried again now and then.

**Fix.** That guess now only wakes rows. A row does without a backend only if its own key is that of two others which have one.

**Test.** The case, in `test/known/timed`.
