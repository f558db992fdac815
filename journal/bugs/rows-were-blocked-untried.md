# Rows counted as blocked without a try

Cases: `wrong-update-by-another-key-times-out-for-another-rows-lock`, `hang-update-that-matches-nothing-waits-with-a-crowd-for-its-keys-lock`, `hang-rows-that-draw-nothing-wait-for-their-triggers-locked-sequence`, `hang-rows-that-need-no-lock-wait-for-a-table-that-their-trigger-might-write`. Found by a model testing merged writes.

**How it showed.** Rows that need no lock waited with a crowd that does, until their timeout.

**Cause.** A retry took all rows with a blocked one's hash of a key for blocked. And a flush's test of sequences, or a study, waited for what only some rows reach.

**Fix.** Only a row that repeats the blocked one in every value goes untried. A table that runs code does without the test for a second after it has met a lock. A study reads a function's locked table without its expressions' texts, which only feed a guard.

**Cost.** A crowd with one key and different values is tried row by row.

**Test.** The cases.
