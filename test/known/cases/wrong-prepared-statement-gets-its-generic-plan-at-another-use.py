"""A prepared UPDATE finds no row, and has a value that is too long. Directly it succeeds from its sixth use, by a generic plan. Through a node it goes on failing.

Control: plan_cache_mode is set.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TABLE t (k int, code varchar(2))")

    def play(endpoint):
        client = endpoint.wire()
        client.must("SET plan_cache_mode = " + ("force_generic_plan" if CONTROL else "auto"))
        client.send(Parse("UPDATE t SET code = $2 WHERE k = $1", "s"), SYNC).read()
        for code in ["ok"] * 8 + ["too long"]:
            client.must("SET work_mem = '5MB'")
            reply = client.send(Bind(1, code, statement="s"), Execute(), SYNC).read()
        return reply.code

    same(play(server), play(site.proxy(server)))


main(case)
