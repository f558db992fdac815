# A stuck row of a moved alias held up all logins

Case: `hang-upgrade-that-moves-an-alias-shuts-out-all-logins`. Found by a model testing the operator's tools.

**How it showed.** `UPGRADE` never returned, and no login was answered until a standby came back.

**Cause.** A fix of ours. The older process waited for the alias's sessions to end, and the newest admits nobody until it has. A session outlives its client's reset for as long as its row's flush.

**Fix.** The wait ends once each client has been reset.

**Cost.** Logins still wait up to 6 s in such an upgrade.

**Test.** The case.
