# A call behind a query in a pipeline failed for the node's savepoint

Case: `error-call-behind-a-query-in-a-pipeline-fails-for-the-nodes-savepoint`. Found by a model trying suspected losses.

**How it showed.** On 18 it got 25P01, and the pipeline was rolled back.

**Cause.** That query's ReadyForQuery reports the pipeline's implicit block, which the guard took for a real one.

**Fix.** Nothing is guarded in a transaction that has had a query inside a pipeline.

**Test.** The case, in test/known/fixed.
