"""A prepared insert stores its row in a temporary namesake, where directly it still goes to the permanent table.

The client has had an ON COMMIT DROP table. It prepares an insert into t, runs it, makes a temporary t, and runs the insert again.
The server plans anew only if the temporary schema is new, so directly both rows are in public.t. Through a node the second leaves with the session.

The node must give the same, or refuse the second insert with 0A000.

Who meets it: contrived.
Control: no earlier temporary table, so the server plans anew too.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TABLE t (v text)")

    def play(endpoint, value):
        client = endpoint.wire()
        if not CONTROL:
            client.must("CREATE TEMP TABLE scratch (n int) ON COMMIT DROP")
        client.send(Parse("INSERT INTO t VALUES ($1)", "s"), SYNC).read()
        run = lambda: client.send(Bind(value, statement="s"), Execute(), SYNC).read()
        first = run().tags
        client.must("CREATE TEMP TABLE t (v text)")
        return first, run().code, server.value(f"SELECT count(*) FROM public.t WHERE v = '{value}'"), client.must("SELECT count(*) FROM pg_temp.t")[0][0]

    direct, proxied = play(server, "direct"), play(site.proxy(server), "node")
    if CONTROL or proxied != (direct[0], "0A000", "1", "0"):  # refused, with no row in either table
        same(direct, proxied)


main(case)
