"""One query adds a column and then runs `EXECUTE` of a `SELECT *`, which fails with 0A000 as it does directly.

Control: the column is added in an earlier query.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()

    def play(endpoint, table):
        server.sql(f"CREATE TABLE {table} (a int)")
        client, change = endpoint.wire(), f"ALTER TABLE {table} ADD b int;"
        client.must(f"PREPARE q AS SELECT * FROM {table}")
        if CONTROL:
            client.must(change)
        return client.query("EXECUTE q" if CONTROL else change + "EXECUTE q").code

    same(play(server, "one"), play(site.proxy(server), "two"))


main(case)
