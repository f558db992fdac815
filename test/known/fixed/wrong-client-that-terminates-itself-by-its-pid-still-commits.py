"""A client sends pg_terminate_backend of its own pg_backend_pid(), with a COMMIT behind it in one pipeline. Directly it gets 57P01, and its
row is rolled back. Through a node the row commits, and it gets 08007. The lone call, as drivers' and pools' tests make it, gets 08007
too, and pg_cancel_backend of the own ID succeeds where directly it fails with 57014.

Promise: P140, P20 (nothing has failed, yet the outcome is uncertain).
Cause: session/signal.go, signalling signals only when the stand-in's reply has come, and the rest of the pipeline has been sent by then.
shownTo (shown.go) takes a kept backend's real ID that way, though the server could have had the call.
The pipeline that hangs (hang-pipeline-that-terminates-..) has the same root.
Control: the call is pg_terminate_backend(pg_backend_pid()), which passes through.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same, until


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN", "CREATE TABLE t (a int)", "GRANT ALL ON t TO app")

    def play(endpoint, key):
        client = endpoint.wire("app")
        pid = client.must("SELECT pg_backend_pid() AS pid")[0][0]
        client.must("BEGIN")
        client.must(f"INSERT INTO t VALUES ({key})")
        call = f"SELECT pg_terminate_backend({'pg_backend_pid()' if CONTROL else pid})"
        reply = client.send(Parse(call), Bind(), Execute(), Parse("COMMIT"), Bind(), Execute(), SYNC).read()
        until(lambda: not server.sql(f"SELECT FROM pg_stat_activity WHERE pid = {pid}"))
        return not reply.ok, server.value(f"SELECT count(*) FROM t WHERE a = {key}")

    direct, node = play(server, 0), site.proxy(server, "--max-backends", 24)
    for key in range(1, 6):
        same(direct, play(node, key), "whether it failed, and its stored rows")


main(case)
