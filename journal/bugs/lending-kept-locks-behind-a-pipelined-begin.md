# Lending kept its locks behind a pipelined BEGIN

Case: `hang-unproved-call-behind-a-pipelined-begin-locks-all-prepared-tables`. Found by a model testing [a fix](lending-locked-all-tables.md).

**How it showed.** A transaction whose `BEGIN` shared a Sync with an unproved call locked the tables of all prepared statements.

**Cause.** A savepoint was used only once the server had reported the block.

**Fix.** A `BEGIN` that has been sent counts too.

**Cost.** None.

**Test.** The case, in test/known/fixed.
