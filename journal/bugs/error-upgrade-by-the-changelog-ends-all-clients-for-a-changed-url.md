# An upgrade ended all clients for a changed URL

Case: `error-upgrade-by-the-changelog-ends-all-clients-for-a-changed-url`. Found by a model testing the operator's tools.

**How it showed.** With another database or server setting in `upstream`, the older process's clients got 57P01.

**Cause.** That process ended an upstream whose reload failed, and a reload refuses such a change.

**Fix.** It keeps its own, as a direct connection would, and takes the rest. It can then no longer take new clients. Another user still ends them, since an order to pause under the new role would not reach them. A process of 0.4.0 does as it did.

**Test.** The case. It used to upgrade from an older program, which no fix can change, and now upgrades from this one.
