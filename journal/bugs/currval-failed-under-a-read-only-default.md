# currval() failed under a read-only default

Case: `wrong-currval-fails-under-a-read-only-default`. Found by a model's campaign that fenced a primary.

**How it showed.** `SELECT currval(..)` in the extended protocol, outside a transaction, failed with 25001.

**Cause.** The proxy's question ahead of it began with `SET transaction_deferrable`, but the client's Parse had taken the snapshot already.

**Fix.** That is left out behind a client's messages. **Cost.** None, since the wait that it spares is over by then.

**Test.** The script "currval is called under a read-only default" in test/sessions/testdata/sequences.txt, which failed without the fix.
