"""A direct connection's setval to the very end of another client's cache went unseen.

Control: CACHE 1.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(fsync="off")
    server.sql(f"CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY (CACHE {1 if CONTROL else 10}))")
    node = site.proxy(server)

    def draw(client, table):
        return int(client.must(f"INSERT INTO {table} DEFAULT VALUES RETURNING id")[0][0])

    a, b = node.wire(), node.wire()
    draw(b, "t"), draw(a, "t")
    end = int(server.value("SELECT setval('t_id_seq', last_value) FROM t_id_seq"))
    expect(draw(b, "t") > end, "an ID is from before the setval")


main(case)
