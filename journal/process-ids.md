# Process IDs: a pin, and no translation

## The problem

`pg_backend_pid()` was answered from whichever backend ran the statement. A client that was seen to learn the ID kept that backend while there were plenty, and the node
translated IDs that had been given up. But applications also use the ID as a key, in defaults, views and triggers, where no reply shows it.
Clients then read and deleted each other's rows, and a watchdog cancelled bystanders (`wrong-cancel-by-a-stored-backend-pid-hits-another-client`).
The pin that yields also needed an exception wherever a pin was tested, and over twenty fixed cases were about it.

## Options

| Option | Why not, or why |
|---|---|
| Rewrite the call to give the login's ID | Stored code cannot be rewritten, and that ID is not in `pg_stat_activity` |
| Pin behind the statement | Past the cap the ID is already stored, and the session can only be ended |
| **Pin ahead, for life** | Chosen. The proof already finds the call, and a refusal loses nothing. It deletes about 300 lines |

Such a client does not merge, and ends with its backend as a direct one does. Six fixed cases expected it to outlive that or to cost nothing. They now vouch for the function, as an operator who only logs the ID would.
None of the drivers in `test/drivers` asks for the ID at login: a search of the installed Python, Node.js, Ruby and PHP packages found it only in tools and test helpers.

**Monitors.** Nearly every query of `pg_stat_activity` has `pid <> pg_backend_pid()`. The first exemption, for any statement that reads that view, let
`DELETE .. WHERE pid = pg_backend_pid() OR pid NOT IN (SELECT pid FROM pg_stat_activity)` and `SELECT pg_backend_pid() FROM pg_locks` through.
Now the statement must store nothing, and each call must be one side of `=` or `<>`. Such a read can meet no other client's key, since each backend that has one is pinned.
The first build pinned a monitor while the view's definition was still unread, since only that shows the list of processes.

## A notification's sender

`wrong-notification-does-not-name-its-sender` stays open. A listener compares a notification's ID with the one that the sender got at login. No proxy that shares backends can be right or refuse:

- The server puts the ID of the process that commits into each notification, and a listener may be connected directly. So a sender's login ID must be that process's.
- Two clients that are connected at once must have different IDs, or the listener takes one for the other. With more clients than processes, some client's ID is no process's.
- Any client may come to notify, at any time after its login. The comparison happens in the listener, where the proxy sees nothing. To refuse, it would have to refuse every `NOTIFY`.

A run agrees: with a direct listener, PgBouncer 1.26 names another ID than the sender's in transaction mode, and even in session mode.

Two ways are right, and tested: the sender asks for `pg_backend_pid()` (the case's control), or its role is in `own-backend`.

## `own-backend`

For the same reason, no sharing is exact about parsed statements or sequence values. A listed role's client gets a new backend at login, and is its owner from then on.

- **An owner, and not a mere pin.** A pinned client still has its statements taken back, its sequences read and its channels moved to the hub after each transaction. An own backend skips all of that.
  Of the open cases then, 30 were right under it. The scripts of `test/sessions` all gave the server's replies but for the order of one notification, which was fixed.
- **Not a raw relay,** which would lose durable commits, pauses and 08007. The price is an owner's: a commit waits for the barrier.
- **Cancels go to all nodes.** The key's ID is the backend's, so it has no room for a node's number. A byte of the secret would do, but leaves 24 bits to guess under protocol 3.0.
- **No queue past the cap.** A pin for life may not come free for days. The login waits half a second, for a client that has just left, and holds no backend meanwhile.
- **Never automatic.** Its writes do not merge, so an application would pass its tests and fail when it grows.
