# DISCARD did not reach the plans of merged reads

Case: `wrong-discard-does-not-reach-the-plans-of-merged-reads`.

Found by a model trying suspected losses.

**How it showed.** A client sent `DISCARD PLANS` to be rid of a folded text search, and its reads still got the old answer.

**Cause.** The look missed that constant, and neither convoys nor borrowed copies asked when a client had last discarded.

**Fix.** Such a plan is no longer shared. And no copy serves a client that has discarded since its Parse. See [the rule](../no-plan-outlives-a-change.md).

**Test.** The case.
