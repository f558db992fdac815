# A merged row lost its notice

Case: `wrong-merged-insert-loses-text-search-notice`. Found by a model in an earlier test of 0.1.0.

**How it showed.** `to_tsvector` over a word that `repeat()` had made too long gave no notice.

**Cause.** A flush dropped all notices, and rows that might draw this one were picked out by the size of their parameters.

**Fix.** A form that calls `to_tsvector` gets a statement for each row, and a row is given the notices of its own statement.

**Cost.** Such rows still share a commit, but not a statement.

**Test.** "a word that is made too long to index draws a notice" in test/merging/testdata/cases/refusals.txt.

The notices of extensions have [their own entry](extensions-notice-was-lost.md).
