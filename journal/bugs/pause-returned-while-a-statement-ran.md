# A pause returned while a statement ran behind a broken link

Case: `wrong-statement-commits-after-pause-when-the-link-is-down`. Found by a model that tested [the fix which caused it](pause-waited-for-a-crashed-primary.md).

**How it showed.** The link to a healthy primary broke under a write, which committed after `PAUSE` had returned.

**Cause.** During an outage, every lost backend was taken for one of a crashed primary.

**Fix.** That holds only if its last message said that it was ending. For any other the pause waits until a census misses it, or the server must have noticed the loss.

**Cost.** After a power loss or a kill of the server's processes, `PAUSE` takes up to `session-silence` and 1.5 s.

**Test.** `TestPauseWaitsForAStatementWhoseLinkIsDown` in test/access, which failed without the fix.
