"""One pipeline or batch terminates a lock's holder by the ID from its pg_backend_pid(), and then alters that table. Directly it ends at once.
Through a node the holder is never signalled, and the ALTER waits for ever, with all other users of the table queued behind it.

Promise: P140, P8.
Cause: session/signal.go, signalling: the node signals when it reads the stand-in's CommandComplete, but sends no Flush behind that, so the server
holds it back until the Sync. shownTo (shown.go) sends the real ID of a kept backend that way, though the server could have had the call.
Control: a Sync between the two statements.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (a int)")

    def play(endpoint, column):
        holder, admin = endpoint.wire(), endpoint.wire()
        pid = holder.must("SELECT pg_backend_pid() AS pid")[0][0]
        holder.must("BEGIN; INSERT INTO t VALUES (1)")
        admin.send(Parse("SELECT pg_terminate_backend($1)"), Bind(pid), Execute())
        if CONTROL:
            admin.send(SYNC).read()
        return admin.send(Parse(f"ALTER TABLE t ADD {column} int"), Bind(), Execute(), SYNC).read(timeout=30).end

    same(play(server, "b"), play(site.proxy(server, "--max-backends", 24), "c"), "the pipeline's end")


main(case)
