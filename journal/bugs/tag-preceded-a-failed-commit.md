# A tag preceded a failed commit

Cases: `wrong-success-tag-precedes-a-failed-commit`, `wrong-converted-select-shows-success-before-its-commit`. Found by a model testing the fixes for sessions.

**How it showed.** A deferred trigger gave a notice and then failed. A simple `INSERT` got `INSERT 0 1` ahead of the error.

**Cause.** The Query runs in the extended protocol, where the tag comes before the commit. An error removes it only if it is the last reply.

**Fix.** A notice goes in ahead of that tag, as it does directly.

**Cost.** None: it only changes the order of two replies.

**Test.** `TestTagFollowsTheNoticesOfItsCommit` in test/sessions, which failed without the fix.
