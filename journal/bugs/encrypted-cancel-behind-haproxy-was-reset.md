# An encrypted cancel behind HAProxy reported a failure

Case: `wrong-tls-cancel-behind-haproxy-reports-a-failure`. Found by a model testing [an earlier fix](cancel-behind-haproxy-was-reset.md).

**How it showed.** With libpq 18 and TLS, 20 of 40 cancels worked but reported that the server had closed the connection.

**Cause.** The node ended TLS and closed the socket in one go. HAProxy often put both in one packet, which the firewall rule dropped, since it cannot see a cancel request inside TLS.

**Fix.** The node ends TLS, and lets the client close first, as it does after a refused login.

**Cost.** The socket of a client that does not close stays for up to two seconds.

**Test.** `TestEncryptedCancelEndsInOrder` in test/packaging, which failed without the fix.
