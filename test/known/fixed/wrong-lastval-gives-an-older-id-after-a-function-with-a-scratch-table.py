"""A function makes a table with a serial column, inserts and drops it. `lastval()` in the same statement gave an earlier insert's ID, and not 55000.

Control: the function's table has no serial column, so nothing is drawn.
"""

from rig import CONTROL, main, same

WAYS = {
    "beside": ["SELECT scratch(), lastval()"],
    "harmless": ["SELECT harmless()", "SELECT scratch(), lastval()"],
}


def case(site):
    server = site.postgres()
    for name, column in ("scratch", "int" if CONTROL else "serial"), ("harmless", "int"):
        server.sql(f"""CREATE FUNCTION {name}() RETURNS int LANGUAGE plpgsql AS
            'BEGIN CREATE TEMP TABLE z (i {column}); INSERT INTO z DEFAULT VALUES; DROP TABLE z; RETURN 1; END'""")
    server.sql("CREATE TABLE t (id serial, v int)")
    node = site.proxy(server)

    def play(endpoint, statements):
        client = endpoint.wire()
        [(own,)] = client.must("INSERT INTO t (v) VALUES (1) RETURNING id")
        reply = [client.query(sql) for sql in statements][-1]
        client.close()
        return reply.code or ("the earlier ID" if reply.rows[0][-1] == own else reply.rows)

    same(*({way: play(endpoint, statements) for way, statements in WAYS.items()} for endpoint in (server, node)))


main(case)
