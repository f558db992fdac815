# The node admitted certificates that PostgreSQL refuses

Case: `leak-node-admits-certificates-that-postgresql-refuses`. Found by a model trying suspected losses.

**How it showed.** A key that may not sign got in, and so did a chain that ended at a listed authority whose root was missing.

**Cause.** Clients' certificates were left to Go's verifier. Only the server's had OpenSSL's further tests.

**Fix.** One judge, `certs.Purpose.Verify`, serves both sides. A client's chain must end at a root. Looking for more of the kind gave short RSA keys, the Netscape type, "any" as the only extended usage, and constraints on subjects that are not marked critical; the judge tests those too.

**Test.** The case, and `TestDrawnCertificatesOpenTheRolesThatTheyDoDirectly`.
