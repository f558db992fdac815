# Laravel and syslog-ng resend a stored row

**Open.** Found by reading their source, and shown with the real clients by a model testing drivers.

**How it shows:** Laravel 8 stores a row twice when its node is killed between the commit and the reply. syslog-ng 3.38 stores a message twice after error 08007.

**Cause:** Laravel sends a statement again after any lost connection, and syslog-ng after any error. Both do the same without a proxy.

**What was fixed:** a living node no longer gives Laravel a bare close, whether in a [drain](drain-closes-behind-the-last-reply.md) or in [a wide row](lost-request-told-wrongly.md).

**What is left:** a dead node can say nothing, so Laravel needs a unique key, or the connection class in docs/compatibility.md. For syslog-ng no wording of the error helps.
A living node could ask another backend for the flush's true outcome, by `pg_xact_status`. It would need the transaction's ID and the returned rows before it sends the commit. That has not been tried.

**Test:** `loss-laravel-resends-stored-row` in test/known.
