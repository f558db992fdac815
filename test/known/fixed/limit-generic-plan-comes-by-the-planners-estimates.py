"""A prepared UPDATE finds no row, and its ninth use has a value that is too long. That fails under a custom plan, and not under a generic one.

Directly an ANALYZE by another session decides which it is, over the same rows. A node must give one of the two answers.
Control: plan_cache_mode is set, and then there is only one.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main


def case(site):
    server = site.postgres(autovacuum="off")
    node = site.proxy(server)

    def play(endpoint, *meanwhile):
        server.sql(
            "DROP TABLE IF EXISTS t; CREATE TABLE t (k int, code varchar(2)); CREATE INDEX ON t (k); INSERT INTO t SELECT 0 FROM generate_series(1, 10000)"
        )
        client = endpoint.wire()
        client.must("SET plan_cache_mode = " + ("force_generic_plan" if CONTROL else "auto"))
        assert client.send(Parse("UPDATE t SET code = $2 WHERE k = $1", "s"), SYNC).read().ok
        for sql in meanwhile:
            server.sql(sql)
        for code in ["ok"] * 8 + ["too long"]:
            client.must("SET work_mem = '5MB'")
            reply = client.send(Bind(1, code, statement="s"), Execute(), SYNC).read()
        return reply.code

    direct, proxied = ({play(endpoint), play(endpoint, "ANALYZE t")} for endpoint in (server, node))
    assert direct == ({None} if CONTROL else {None, "22001"}), direct
    expect(proxied <= direct, f"a direct client gets only {direct}, and not {proxied - direct}")


main(case)
