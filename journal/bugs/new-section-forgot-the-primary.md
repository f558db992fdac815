# A new section went back to an old primary

Case: `loss-section-made-by-an-upgrade-goes-back-to-the-old-primary`. Found by a model testing upgrades.

**How it showed.** With the same hosts as the default upstream, it confirmed rows on a server that the node had left.

**Cause.** What was known went by the section's name.

**Fix.** It goes by the hosts first.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
