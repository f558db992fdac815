# A database left its pause by an upgrade

Case: `wrong-upgrade-that-folds-a-paused-section-lets-its-clients-write`. Found by a model testing upgrades.

**How it showed.** Its paused section was dropped, and its clients wrote through the default upstream.

**Cause.** Only new upstreams inherited a pause.

**Fix.** Such an upgrade is refused, since pausing the other upstream would stop its clients too.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
