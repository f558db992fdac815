# A scan took a hundred times its text

Cases: `crash-call-with-a-long-list-exhausts-memory`, `crash-short-block-with-format-exhausts-memory`, `hang-nested-calls-keep-a-core-busy-and-outlast-a-cancel`. Found by models testing under stress and testing rights.

**How it showed.** A call with millions of arguments, or a `format` that quotes one constant many times, took a node past 1 GB. Nested calls took half a minute.

**Cause.** The limits were tested after the work, and each level of brackets read all its inside again.

**Fix.** Lists, names and formats stop at their limits. Arguments are read for 200,000 tokens of a text, and are unknown after that. The scan ends at the thousandth open bracket.

**Cost.** A call late in a huge text is proved without its arguments.

**Test.** `TestScanAllocatesInProportionToItsText`.
