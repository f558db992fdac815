# A pipeline that was never sent was uncertain

Case: `wrong-unsent-pipeline-is-uncertain-after-a-look-up`. Found by a model testing the cluster under faults.

**How it showed.** A backend was lost while the node looked up a pipeline's second statement. The client got 08007, though no byte had left.

**Cause.** `fate` took a Bind that was queued for one that was sent.

**Fix.** The write itself sets the flag, and the backend is heard just ahead of a transaction's first such write.

**Cost.** One system call for each transaction that passes through.

**Test.** The case, in test/known/fixed.
