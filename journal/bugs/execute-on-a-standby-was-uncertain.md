# A read by EXECUTE or CALL on a standby was uncertain

Case: `wrong-execute-on-a-standby-is-still-uncertain`. Found by a model that tried to break the fix for plain reads.

**How it showed.** Its backend was terminated, and the client got 08007.

**Cause.** Only a query or `COPY` was known not to commit by itself.

**Fix.** An `EXECUTE` cannot either. And on a standby, no request is uncertain that is proved to store nothing, however its backend is lost.

**Why not every request.** A server reports its promotion only at the next ReadyForQuery, so a procedure that may write can have committed by then.
