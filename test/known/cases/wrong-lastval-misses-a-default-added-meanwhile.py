"""A migration gives a column a `nextval` default during a transaction, and `INSERT .. SELECT lastval()` there stores the earlier ID in every row.

Control: the migration comes before the transaction.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()

    def play(endpoint, name):
        server.sql(f"CREATE TABLE {name} (seen bigint, id bigint)", f"CREATE SEQUENCE {name}_old START 50", f"CREATE SEQUENCE {name}_new")
        client, insert = endpoint.wire(), f"INSERT INTO {name} SELECT lastval() FROM generate_series(1, 3) RETURNING seen"
        migration = f"ALTER TABLE {name} ALTER id SET DEFAULT nextval('{name}_new')"
        client.must(f"SELECT nextval('{name}_old')")
        client.must(insert)
        if CONTROL:
            server.sql(migration)
        client.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 2")
        if not CONTROL:
            server.sql(migration)
        reply = client.query(insert).gist
        client.close()
        return reply

    same(play(server, "one"), play(site.proxy(server), "two"))


main(case)
