# An upgrade ended idle clients with an old password

Case: `wrong-upgrade-ends-idle-clients-with-an-old-password`. Found by a model testing the operator's tools.

**How it showed.** New clients drew the budget to the new process. The older one closed backends that it could not open again, while the node had half of its own free.

**Cause.** Only leases counted towards what a process needs at least.

**Fix.** So does each login with a password and a client, up to half of `max-backends`.

**Cost.** The new process has that many fewer until those clients leave.

**Test.** The case.
