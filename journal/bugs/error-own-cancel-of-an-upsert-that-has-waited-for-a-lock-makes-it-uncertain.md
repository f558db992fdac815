# A client's own cancel made its upsert uncertain

Case: `error-own-cancel-of-an-upsert-that-has-waited-for-a-lock-makes-it-uncertain`. Found by a model testing uncertain outcomes.

**How it showed.** A client cancelled a blocked upsert whose commit already waited for the standby. It got 08007 and lost its session.

**Cause.** The node passes a cancel to a patient flush until that ends, and a flush took any interrupted wait for an uncertain outcome.

**Fix.** The cancels stop at the commit. If one has ended the wait, the flush waits again by a barrier.

**Not changed.** An operator's cancel of that wait still gives 08007 (`error-operators-cancel-of-a-waiting-commit-makes-its-batch-uncertain`). It is sent to end the wait, and a barrier would begin it again for as long as the standby is away.
A success would break the promise of durability. The manual now lists that cause.

**Test.** The case.
