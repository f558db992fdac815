# Rows became each other's parents

Case: `wrong-rows-become-each-others-parents`. Found by a model testing merged statements.

**How it showed.** Two rows that named each other as parent were both stored, while old rows with their keys were being deleted. Alone, neither is.

**Cause.** A foreign key is checked after a statement's last row. A guard that was always on looked for each parent first, but in the statement's snapshot and without a lock.

**Fix.** On a table with a foreign key to itself, each row has a statement of its own. They still share a commit. Guards that are always on are gone, so no answer rests on a guard.

**Cost.** Such tables lose the statement over arrays. Not measured.

**Test.** `TestRowsAreNotEachOthersParents` in test/merging.
