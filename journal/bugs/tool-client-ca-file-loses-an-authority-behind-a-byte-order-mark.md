# An authority behind a byte order mark was dropped

Case: `tool-client-ca-file-loses-an-authority-behind-a-byte-order-mark`. Found by a model trying public bug reports.

**How it showed.** Its clients got "unknown ca", and neither the log nor `check` named the file.

**Cause.** `AppendCertsFromPEM` skips what it cannot read.

**Fix.** Package `certs` reads the files of `tls-client-ca`, `tls-cert`, `tls-key`, `sslrootcert`, `sslcert` and `sslkey`. It drops the marks, and refuses a file with a damaged block or in UTF-16, and says so.

**Test.** The case, and `TestDrawnCertificatesOpenTheRolesThatTheyDoDirectly`.
