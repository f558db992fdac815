# An open transaction got 57P01 or 08006 from a failover, by chance

Found by a model that ran `TestHungPrimaryHoldsNoClientOnceAnotherIsPromoted` on a busy machine, where 3 runs of 16 failed.

**Cause.** The node both closes the old primary's backends and ends the clients that may have seen a lost commit. The session reported whichever it noticed first.

**Fix.** A transaction whose backend is of an earlier primary gets 08006.

**Cost.** None.

**Test.** That one, unchanged.
