# A restarted node stayed on an old primary

Case: `loss-restarted-node-confirms-rows-on-the-old-primary`. Found by a model following leads.

**How it showed.** It started while only the old primary answered, and stayed when the true one was back.

**Cause.** No other host was asked while the chosen one answered.

**Fix.** Hosts that did not answer at the choice are tried every 2 s until they do, and a higher timeline wins unless it is [news](scout-took-a-stale-copy.md). Until
then the node still uses the old primary, as libpq would: nothing that it can reach knows better, and waiting for all hosts would let any dead one stop it.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.

The search for a missed successor was [later removed](scout-followed-a-drill.md).
