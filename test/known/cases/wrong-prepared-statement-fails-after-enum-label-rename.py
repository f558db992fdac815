"""A prepared statement names an enum label that is then renamed. It fails at once through a node. Directly it runs until the next ANALYZE.

Control: another label is renamed.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same


def case(site):
    server = site.postgres(autovacuum="off")

    def play(endpoint, name):
        server.sql(f"CREATE TYPE {name} AS ENUM ('open', 'done')", f"CREATE TABLE {name}_task AS SELECT 'open'::{name} AS state")
        client = endpoint.wire()
        run = Bind(statement="count") + Execute() + SYNC
        if not (reply := client.send(Parse(f"SELECT count(*) FROM {name}_task WHERE state = 'open'", "count"), run).read()).ok:
            raise RuntimeError(reply)
        server.sql(f"ALTER TYPE {name} RENAME VALUE '{'done' if CONTROL else 'open'}' TO 'other'")
        return client.send(run).read().gist

    same(play(server, "one"), play(site.proxy(server), "two"))


main(case)
