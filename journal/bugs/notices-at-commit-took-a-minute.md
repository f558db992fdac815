# Many notices at a commit took a minute

Case: `hang-many-notices-at-commit-take-a-minute`. Found by a model testing [the neighbouring fix](tag-preceded-a-failed-commit.md).

**How it showed.** A deferred trigger gave a notice for each of 60,000 rows, and the reply to the simple Query took minutes of the node's CPU.

**Cause.** Each notice goes in ahead of the tag, which was searched for from the first unsent reply.

**Fix.** The search begins behind the last notice.

**Cost.** None.

**Test.** `TestNoticeGoesAheadOfTheTagWithoutReadingEarlierOnes` in internal/session, which failed without the fix.
