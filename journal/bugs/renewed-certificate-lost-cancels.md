# Renewed certificates lost cancel requests

Case: `wrong-renewed-certificate-loses-cancel-requests`. Found by a model testing rights.

**How it showed.** After a renewal, a cancelled statement ran on and committed, until the node opened a backend.

**Cause.** Only a failed login read the files again.

**Fix.** A failed cancel request does too.

**Tests.** The case.
