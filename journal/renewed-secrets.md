# Changing upstream and secrets in a running node

A mounted secret changes with no signal, and a node that kept its old certificates stayed down after the server's next restart.
The password file was already read again after a refusal; a test of that across a failover passed without a change.

| Option for the upstream's certificates | Verdict |
|---|---|
| Watch the files | Mounted secrets change by swapping a link to a directory, and libpq's rules decide which files count. Not built |
| Read them for each dial, as libpq does | Built first. But a file that changes before the server does then takes the node down, and a reload that failed would still change them |
| **Read them when a login fails, and keep them if it then works** | Chosen. An authority that was removed from the file stays trusted until a reload |

A first client certificate still needs a reload, since it changes which clients a node may admit without a password.
The node's own certificate gives no failure to go by, so logins read its files once a second. Host rules are not read by themselves: half an edit may parse.

A reload that drops the primary's host would close running transactions, which no reload may do. So it is refused, except in a pause or an outage.
There it fences the old host at once, or a `RESUME` that came before the new host had answered would write to the old cluster.
