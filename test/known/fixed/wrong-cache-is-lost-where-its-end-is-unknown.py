"""One client alone draws from sequences with a CACHE whose end a flush cannot read. Directly its IDs follow each other. Through a node each row lost a cache.
And a direct connection's setval to the very end of another client's cache went unseen.

Control: CACHE 1.
"""

from rig import CONTROL, expect, main

SEQUENCES = {"no_grant": "", "cycles": "CYCLE", "none_logged": ""}


def case(site):
    server = site.postgres(fsync="off")
    server.sql(
        *(f"CREATE TABLE {name} (id int GENERATED ALWAYS AS IDENTITY (CACHE {1 if CONTROL else 32} {more}))" for name, more in SEQUENCES.items()),
        "CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY (CACHE 10)); CREATE ROLE app LOGIN; GRANT ALL ON ALL TABLES IN SCHEMA public TO app",
    )
    node = site.proxy(server)

    def draw(client, table):
        return int(client.must(f"INSERT INTO {table} DEFAULT VALUES RETURNING id")[0][0])

    for table in SEQUENCES:
        client = node.wire("app" if table == "no_grant" else "postgres")
        ids = [draw(client, table) for _ in range(500)]
        expect(ids == sorted(ids) and ids[-1] < 4000, f"{table}: the last of 500 IDs is {ids[-1]}")  # a row that has no plan yet loses a cache
    a, b = node.wire(), node.wire()
    draw(b, "t"), draw(a, "t")
    end = int(server.value("SELECT setval('t_id_seq', last_value) FROM t_id_seq"))
    expect(draw(b, "t") > end, "an ID is from before the setval")


main(case)
