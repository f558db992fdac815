# Held inserts met behind a look that the judge missed

Case: loss-held-inserts-meet-behind-a-look-that-the-judge-misses

Found by a model testing the judge of late writes.

**How it showed.** Two inserts that were sent 1.1 s apart in a pause got the same second. Both were confirmed, and one was skipped. 0.4.0 did that too.

**Cause.** The judge saw a trigger's look for a duplicate only by the written table's name, and only in a body of text. It took a quoted `'%s'` of `format()` for a constant.

**Fix.** A parsed body names its tables too. A parent's partitions may be any tables that have one of its keys. A string with a hole in it may have any value.

**Test.** The case.
