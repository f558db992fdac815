# The tag of a RESET preceded a failed commit

Suspected by a model testing [the neighbouring fix](tag-preceded-a-failed-commit.md), and reproduced by the one that fixed it.

**How it showed.** `INSERT ..; RESET ALL` failed in a deferred trigger. A client with an `application_name` got both tags and then the error, where a direct one gets only the first.

**Cause.** The session adds a `SET` that restores the name, so the server no longer keeps the tag of the `RESET` back for the commit.

**Fix.** While only that `SET` is left of a Query, a notice goes in ahead of the last tag, and an error removes it.

**Cost.** None.

**Test.** Rows of `TestTagFollowsTheNoticesOfItsCommit` in test/sessions, which failed without the fix.
