"""A client has once asked for pg_backend_pid(), and later idles behind COMMIT AND CHAIN. The server restarts within a PAUSE.
The client is ended with 57P01, although its block is empty and it has no state.

The operator has vouched for pg_backend_pid. Otherwise the client is pinned, and ends with its backend as a direct one does.
Control: the client does not ask for its ID.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (a int)")
    node = site.proxy(server, "--max-backends", 24, "--plain-functions", "pg_backend_pid")
    client = node.wire()
    if not CONTROL:
        client.must("SELECT pg_backend_pid()")
    for sql in "BEGIN", "INSERT INTO t VALUES (1)", "COMMIT AND CHAIN":
        client.must(sql)
    node.console("PAUSE")
    server.stop()
    server.start()
    node.console("RESUME")
    reply = client.query("INSERT INTO t VALUES (2)")
    expect(reply.ok, f"after the pause the client got {reply}")


main(case)
