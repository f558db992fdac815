# Passwords that the node has by itself

**Problem.** A backend logs in with a client's secret. A cloud's token lasts 15 minutes and Vault changes passwords daily, so connected clients
were ended once their login needed a new backend. A client with a certificate has no secret to lend at all.

| Option | Verdict |
|---|---|
| The dialer hides the password, so that the server seems to trust the proxy | The least code. But nobody could then check a client's token, and a host rule `trust` would admit anyone |
| The source's password becomes the login's newest secret | Clients that brought an older one are still ended, which is the problem |
| The gate sees the server's true method, and the pool sees trust | **Chosen.** A client's own secret gets a trial login as before, and is then dropped |

A password is fetched again when the server refuses it, and not by the clock. The node does not know when a token expires, and a source that is down
should cost nothing while the last one works. The price is one refused login in the server's log for each change.

Roles must be listed. Otherwise a stranger could have the command run for any name that it sends. Names reach the command in its environment alone.

The tests change a password under `scram-sha-256` and `password`, end all backends, and demand that connected clients go on. No cloud's tokens and no Vault were run.
