# What frees the locks of a stuck flush

A flush is one write, so nearly always the server has all of it and commits whatever becomes of the node. Two cases are
left: the write is cut short after the INSERT, or the reply fills the sockets before the commit. Either way the backend
sits in a transaction that holds keys, and other nodes' rows for those keys wait. We wanted a time to state.

## The experiment

A bare client sent INSERT, a second statement and Sync through the relay, which stopped at a chosen byte. "Paused" froze
the relay's sockets; "cut off" also dropped their packets. Each setting was tried alone at 1 s (keepalives at 2 s in
all), and a second session waited up to 12 s for the key. PostgreSQL 15 and 18 agreed wherever both have the setting.

| Setting | Half sent, paused | Half sent, cut off | Reply unread |
|---|---|---|---|
| `statement_timeout` | no | no | no |
| `idle_in_transaction_session_timeout` | no | no | no |
| `client_connection_check_interval` | no | no | no |
| `tcp_user_timeout` | no | no | 1.5 s |
| Keepalives with `tcp_user_timeout` | no | 2.0 s | 2.2 to 2.5 s |
| `transaction_timeout` (17 and newer) | 1.0 s | 1.0 s | 1.0 s |

So flush backends get keepalives, `tcp_user_timeout` and, where it exists, `transaction_timeout`.

## A timeout that proves a rollback

The limit was first the session's own, and was extended to 12 s by a flush's last statement. A server that stalled for longer, with the Sync unread, ended the backend, and the rows were
uncertain: the timer could also have fired just as the commit began, and been noticed after it.

The server ignores that signal while the setting is zero, and holds all interrupts from before the commit record until local settings are undone. So the session's value is now zero and each flush
sets its own. Error 25P04 then means that nothing was committed, and the rows are sent again. The extension is gone.
At first a row whose `park-timeout` had passed meanwhile got 53000, which was true, but directly it would have been stored. Its time now starts again.

## Wrong guesses

- `idle_in_transaction_session_timeout` looks made for this. It is armed only when the server sends ReadyForQuery, and a
  half-sent flush never gets that far.
- The last column promised 5 s for an unread reply on 18. The real test took 10.4 s. There the server is blocked inside
  one write of a 48 MB row, and only `tcp_user_timeout` ended it; the experiment had sent many small rows. The manual
  states the longer time.
- A cut-off node once held its key for 23 s instead of 10. The relay was at fault: its filter dropped the acknowledgment
  of its own last write, so it kept retransmitting, and each copy reset the server's keepalive timer. It now waits for
  that acknowledgment before it goes dark.

## Older servers

On 15 and 16 nothing ends a half-sent flush whose node is paused, because the node's kernel still answers. Other nodes
could find that backend in `pg_stat_activity` and terminate it, which would be safe. At first we chose not to have a proxy end
server processes that it does not own, but rows then waited without limit. Now they do: see [the bug](bugs/paused-node-kept-keys-locked.md).
