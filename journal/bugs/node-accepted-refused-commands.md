# The node accepted commands that the server refuses

Cases: `wrong-node-accepts-commands-that-the-server-refuses`, `wrong-listen-takes-a-reserved-word`. Found by a model reading the code against PostgreSQL's source, and by one following leads.

**How it showed.** `LISTEN order` succeeded, and so did `BEGIN READ WRITE` on a standby.

**Cause.** The node answered them itself.

**Fix.** It leaves to the server a name that is a reserved word, and on a standby a `BEGIN` with an isolation level or `READ WRITE`.

**Cost.** Those need a backend.

**Test.** The cases, in test/known/fixed.
