"""A custom plan computes with a parameter at the Bind, and a generic one only for a row. Directly a bad value therefore fails at first, and may not from the sixth use.

Through a node the change may come at another use. With `plan_cache_mode` set, every reply is the same. Control: the value is good.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main, same

STATEMENTS = ("UPDATE t SET code = $2 WHERE k = $1", "INSERT INTO log VALUES ($1, $2)", "INSERT INTO log VALUES (1, 'a'), ($1, $2)")


def play(endpoint, sql, mode):
    client = endpoint.wire()
    client.must(f"SET plan_cache_mode = {mode}")
    assert client.send(Parse(sql, "s"), SYNC).read().ok
    codes = ["ok", "ok" if CONTROL else "too long"] * 8
    return [(code, reply.kinds, reply.code) for code in codes for reply in [client.send(Bind(1, code, statement="s"), Execute(), SYNC).read()]]


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (k int PRIMARY KEY, code varchar(2))", "CREATE TABLE log (LIKE t)")
    node = site.proxy(server)
    for sql in STATEMENTS:
        unknown = set(play(node, sql, "auto")) - set(play(server, sql, "auto"))
        expect(not unknown, f"{sql}: a direct client never gets {unknown}")
        for mode in ("force_custom_plan", "force_generic_plan"):
            same(play(server, sql, mode), play(node, sql, mode), f"{sql}, {mode}")


main(case)
