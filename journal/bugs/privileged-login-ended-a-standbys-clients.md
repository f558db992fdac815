# A superuser's login ended a hardened standby's clients

Case: `wrong-login-of-a-superuser-ends-a-hardened-standbys-clients`. Found by a model testing the operator's tools.

**How it showed.** Readers got 57P01 with no fault.

**Cause.** The first login that could see the replaying process gave the run a new identity. An earlier fix had caused it.

**Fix.** A run that was first met without that process keeps its identity.

**Cost.** A node whose role lacks that right misses a standby's crash.

**Test.** The case, in test/known/fixed.
