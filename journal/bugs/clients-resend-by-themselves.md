# Laravel and syslog-ng resend a stored row

**Open.** Found by reading their source, and shown with the real clients by a model testing drivers.

**How it shows:** Laravel 8 stores a row twice when its node is killed between the commit and the reply. syslog-ng 3.38 stores a message twice after error 08007.

**Cause:** Laravel sends a statement again after any lost connection, and syslog-ng after any error. Both do the same without a proxy.

**What was fixed:** a living node no longer gives Laravel a bare close, whether in a [drain](drain-closes-behind-the-last-reply.md) or in [a wide row](lost-request-told-wrongly.md).

**Why a killed node leaves no way.** A relay cut Laravel's connection to the server just behind the commit, with no proxy, in each way that a node could arrange beforehand. On 15 and 18:

| The last that Laravel got | Rows |
|---|---|
| A close, or a reset | 2 |
| Half a message, a notice, or error 08007, and then a close | 2 |
| Error 08007 and ReadyForQuery | 1 |

Only a whole failed request stops it. A node cannot send that ahead of the commit, since it could not then report success. Nor can the next node drop
the second insert: it is byte for byte what another client may send for a row of its own. A second process that keeps the sockets would die with the machine, and has no TLS keys.
Nor can the error wait in the kernel, to leave if the node dies: bytes that a corked socket holds cannot be taken back, and they too die with the machine (judged on paper).
So Laravel needs a unique key, or the connection class in docs/compatibility.md.

**Weighed for syslog-ng, and not built.** A living node could ask another backend for the flush's outcome, by `pg_xact_status`, and so give fewer 08007.

- It needs the transaction's ID and the returned rows before it sends the commit. That is one more round trip in every flush, with its locks held.
- It has no answer while the server is away, and after a crash or a failover the ID may be another transaction's. So 08007, and the resend, would remain.
- The promise is that an uncertain outcome is a connection error, and the fault tests demand it at every cut. A direct syslog-ng resends after the same fault.

**Test:** `loss-laravel-resends-stored-row` in test/known.
