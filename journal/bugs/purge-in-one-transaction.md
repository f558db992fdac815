# An intruder outlasted a purge in one transaction

Case: `leak-intruder-outlasts-a-purge-in-one-transaction`. Found by a model testing logins.

**How it showed.** Between the termination and the commit, another client opened a backend with the old password. The idle intruder then stayed for good.

**Cause.** A new backend vouched for all clients with its secret, also those from before the purge.

**Fix.** A termination puts the present clients in doubt. While a change of some role is uncommitted, their backends serve one lease each. See [remembered-logins](../remembered-logins.md).

**Cost.** A password that is changed within a minute of a restart or purge ends the clients from before that. Directly the restart would have.

**Test.** `TestPurgeThatIsCommittedLateEndsTheIntruder` and `TestChangeThatFollowsItsPurgeEndsTheIntruder` in test/access, and the case.
