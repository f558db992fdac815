# An older process refused a new host for an alias that it had dealt with

Case: `wrong-reload-ends-clients-after-an-upgrade-added-an-alias`. Found by a model testing the operator's tools.

**How it showed.** A switchover by `RELOAD` ended the clients from before an upgrade.

**Cause.** A host may not change together with `databases`. The older process compared the file with its own list from before the upgrade.

**Fix.** It also accepts the list that it last followed.

**Test.** The case.
