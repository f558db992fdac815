# `sslrootcert` lost an authority behind a byte order mark

Case: `tool-reload-takes-a-root-file-with-a-byte-order-mark-and-loses-an-authority`. Found by a model testing the operator's tools.

**How it showed.** `RELOAD` succeeded, and the node could open no backend.

**Cause.** As [for clients' authorities](tool-client-ca-file-loses-an-authority-behind-a-byte-order-mark.md).

**Fix.** The same: package `certs` reads both.

**Test.** The case.
