# Java wrote a warning where a test read its client's answers

Found by CI, in which `TestInsertsIntoANamedTable` failed once.

**How it showed.** The first line was about a locked file in `hsperfdata`.

**Cause.** Each JVM that starts locks the others' files of statistics for a moment, to clean up.

**Fix.** The client runs without those statistics.

**Test.** None of its own.
