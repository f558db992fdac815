"""While the synchronous standby is away, a client's backend is lost in a read that has a Sync behind it. The client must get the end of its answer.

Control: the standby is not missed.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main, until


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    clients = [node.wire(synchronous_commit="off") for _ in range(2)]
    if not CONTROL:
        server.sql("ALTER SYSTEM SET synchronous_standby_names = 'away'", "SELECT pg_reload_conf()")
        # Once the node has noticed, it sends such a read in the extended protocol.
        if not until(lambda: node.wire(synchronous_commit="off").query("SELECT statement_timestamp() > now()", timeout=2).rows == [("t",)], 90):
            raise RuntimeError("the node has not missed the standby")
    run = lambda sql: Parse(sql) + Bind() + Execute()
    for client, request in zip(clients, (run("SELECT pg_sleep(100)"), run("BEGIN") + run("SELECT pg_sleep(100)") + run("COMMIT"))):
        client.send(request, SYNC)
        until(lambda: server.sql("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), 60)
        reply = client.read(timeout=25)
        expect(reply.errors and reply.end in ("I", "E"), f"the client got {reply}")


main(case)
