# A Describe committed a write without a barrier

Case: `loss-describe-commits-a-domains-write-without-a-barrier`. Found by a model testing what passes through.

**How it showed.** Under `synchronous_commit = off`, a crash lost rows that a domain's check had written during a Describe.

**Cause.** The Describe parsed its statement again, and only a client's own Parse was accounted for.

**Fix.** That one is too.

**Cost.** A barrier behind such a Describe.

**Test.** The case, in test/known/fixed.
