"""A column is dropped between the flushed Parse of an `INSERT .. RETURNING *` and its Bind, and the insert fails with 0A000, where directly the migration waits.

Control: the migration comes before the Parse.
"""

import time

from rig import CONTROL, SYNC, Bind, Describe, Execute, Parse, Query, main, message, same


def case(site):
    server = site.postgres()

    def play(endpoint, table):
        server.sql(f"CREATE TABLE {table} (a int, b int)")
        client, migrator = endpoint.wire(), server.wire()
        insert, migration = f"INSERT INTO {table} (a) VALUES ($1) RETURNING *", f"ALTER TABLE {table} DROP b"
        client.execute(insert, 1)
        if CONTROL:
            migrator.must(migration)
        client.send(Parse(insert), Describe("S"), message("H")).read(upto="T")
        if not CONTROL:
            migrator.send(Query(migration))
        time.sleep(1)
        return client.send(Bind(2), Execute(), SYNC).read().code

    same(play(server, "one"), play(site.proxy(server), "two"))


main(case)
