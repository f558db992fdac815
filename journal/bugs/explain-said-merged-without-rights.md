# explain said Merged for a write that always fails

Case: `tool-explain-says-merged-for-a-write-that-always-fails`. Found by a model following leads.

**How it shows.** It did so for a role without rights on the table, and for a read-only one.

**Cause.** A study only has the statement parsed, and the server tests both when it runs one.

**Fix.** `explain` also has the server plan the statement, in a read-only transaction, and tests that setting and the sequences' rights. What a function needs inside its body is not tested.

**Cost.** None.

**Test.** The case.
