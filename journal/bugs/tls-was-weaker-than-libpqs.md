# TLS was weaker than libpq's

Cases: `leak-verify-ca-without-a-root-file-takes-any-public-certificate`, `leak-revoked-certificate-of-the-server-is-accepted`, `leak-node-connects-in-the-clear-where-libpq-requires-tls`, `leak-prefer-drops-tls-for-an-rsa-pss-key`. Found by a model testing rights and following leads.

**How it showed.** The node sent its password where libpq, with the same URL and files, refused or encrypted.

**Cause.** No root file meant the system's authorities. `root.crl`, `requiressl` and `PGREQUIRESSL` were not read. An empty value meant the default. `prefer` went on in the clear after a handshake that only Go had failed.

**Fix.** Each follows libpq, or refuses. Comparing with libpq's source found more: a misspelt `sslmode` was sent as a server's setting, an unset `HOME` hid the root file, direct negotiation did not demand ALPN, and a chain could have a short RSA key, or a leaf whose key usage or Netscape type is not a server's.

**Cost.** Under `prefer`, a server whose certificate or ciphers Go lacks is now refused. That undoes [prefer-gave-up-after-a-handshake.md](prefer-gave-up-after-a-handshake.md).

**Tests.** `TestProtectionIsNoLessThanLibpqs` compares 150 draws with `psql`; 69 differed before. The cases. ALPN, `HOME` and short keys have no test.
