# An upgrade to a section that reached nothing succeeded

Case: `wrong-upgrade-to-a-section-that-reaches-nothing-ends-its-clients`. Found by a model testing upgrades.

**How it showed.** A mistyped port cost a database its clients.

**Cause.** A new process waited only for upstreams that its predecessor had.

**Fix.** It must reach new ones too.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
