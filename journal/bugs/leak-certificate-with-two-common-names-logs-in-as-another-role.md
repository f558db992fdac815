# A certificate with two Common Names opened another role

Case: `leak-certificate-with-two-common-names-logs-in-as-another-role`. Found by a model trying public bug reports.

**How it showed.** PostgreSQL took the first name, and the node the last.

**Cause.** Go's `Subject.CommonName` has the last, and decodes it.

**Fix.** `certs.CommonName` gives the bytes of the first, for clients' certificates and for the server's.

**Test.** The case, and `TestDrawnCertificatesOpenTheRolesThatTheyDoDirectly`.
