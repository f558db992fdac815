"""`SELECT * FROM ROWS FROM (lastval())` after an insert fails with 42601, where a direct client gets its last ID.

Control: the query is `SELECT * FROM lastval()`.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()

    def play(endpoint, table):
        server.sql(f"CREATE TABLE {table} (id serial, body text)")
        client = endpoint.wire()
        client.must(f"INSERT INTO {table} (body) VALUES ('x')")
        return client.query("SELECT * FROM lastval()" if CONTROL else "SELECT * FROM ROWS FROM (lastval())").gist

    same(play(server, "one"), play(site.proxy(server), "two"))


main(case)
