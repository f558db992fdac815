# A cancel used old certificates

Case: `wrong-cancel-is-lost-after-certificate-rotation`. Found by a model testing the operator's tools.

**How it showed.** After the server's certificate was replaced and both sides had reloaded, a cancel for an older backend was lost, and the `DELETE` committed.

**Cause.** A cancel connected with the TLS settings of its backend's login.

**Fix.** It tries the node's present ones first, and then those.

**Cost.** A second connection for a cancel while the node has a certificate that the server has yet to load.

**Test.** `TestCancelReachesABackendFromBeforeNewCertificates` in test/access, which failed without the fix.
