# A subject escaped an authority's constraints on hosts and mail

Case: `leak-node-admits-certificates-outside-an-authoritys-dns-and-mail-constraints`. Found by a model testing the fixes for credentials.

**How it showed.** The server refused such certificates, and the node admitted them.

**Cause.** Go applies those constraints only to alternative names.

**Fix.** A subject's mail address is held to them too, and so is a Common Name that looks like a host's.

**Test.** The case.
