# A full disk made a notifying insert uncertain

Case: `error-full-disk-makes-a-notifying-insert-uncertain`. Found by a model testing full disks.

**How it showed.** A commit that could not write its notifications failed with 53100, and all clients of the batch got 08007.

**Cause.** That was not among the errors that are known to precede a commit.

**Fix.** An error of the server's files at the Sync is a rollback once ReadyForQuery has followed it. Behind the commit's record the same error would crash the server, so without that it stays uncertain.

**Test.** The case, which is among the timed ones since it mounts a disk, and three rows of the flush's table of replies.
