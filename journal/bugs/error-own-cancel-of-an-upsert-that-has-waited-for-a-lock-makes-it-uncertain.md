# A client's own cancel made its upsert uncertain

Case: `error-own-cancel-of-an-upsert-that-has-waited-for-a-lock-makes-it-uncertain`. Found by a model testing uncertain outcomes.

**How it showed.** A client cancelled a blocked upsert whose commit already waited for the standby. It got 08007 and lost its session.

**Cause.** The node passes a cancel to a patient flush until that ends, and a flush took any interrupted wait for an uncertain outcome.

**Fix.** The cancels stop at the commit. If one has ended the wait, the flush waits again by a barrier.

An operator's cancel of that wait [was mended later](error-operators-cancel-of-a-waiting-commit-makes-its-batch-uncertain.md).
A success would break the promise of durability. The manual now lists that cause.

**Test.** The case.
