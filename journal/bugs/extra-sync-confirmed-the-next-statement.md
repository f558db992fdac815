# The answer to an extra Sync confirmed a statement that never ran

Case: `loss-postgresjs-insert-succeeds-unrun-after-cursors-backend-is-lost`. Found by a model testing drivers under faults.

**How it showed.** A backend was terminated as a cursor of postgres.js 3 ended. The pool's next `INSERT` reported success and stored nothing, five times in five.

**Cause.** A loss is told as an error and ReadyForQuery. The driver sends one more Sync for any error of a cursor, and [an ending session answered it](drivers-last-request-failed-a-stored-row.md).
The driver took that ReadyForQuery for the end of its next statement.

**Fix.** Once a loss has been told, a Sync that ends no request meets the close, as it would directly. That answer was meant to protect a success, and there is none to protect.

**Cost.** A driver that ends its pipeline after such an error sees the close one request sooner.

**Test.** `TestBareSyncAfterALossGetsNoAnswer` in test/sessions, which failed without the fix.
