# A frozen node kept the key of a patient flush

Case: `hang-frozen-node-keeps-the-key-of-an-upsert-that-has-waited-for-a-lock`. Found by a model testing frozen nodes.

**How it showed.** From PostgreSQL 17 on, a node that froze while its upsert waited for a lock held that key for good.

**Cause.** A flush that reads its replies ahead of its commit relied on `transaction_timeout`, which a patient flush does not have.

**Fix.** A patient flush does so as a block with an idle timeout, as on older servers.

**Test.** The case.
