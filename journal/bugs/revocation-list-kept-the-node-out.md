# A revocation list that libpq takes kept the node out

Case: `wrong-revocation-list-that-libpq-takes-keeps-the-node-out`. Found by a model testing the fixes of TLS.

**How it showed.** With a list that names its distribution point, or a file that is empty or in DER, libpq connected and the node did not.

**Cause.** [The new check](tls-was-weaker-than-libpqs.md) took any critical extension for a partial list, and demanded a list for the root too.

**Fix.** A list covers the certificates in its scope. A file with nothing in PEM form is ignored, as by libpq.

**Tests.** The case.
