"""DDL makes a prepared statement invalid. The error of its EXECUTE must have the position that a direct connection's has."""

from rig import main, same


def play(endpoint):
    client = endpoint.wire()
    client.must("CREATE TEMP TABLE t (id int CONSTRAINT key PRIMARY KEY, a int)")
    client.must("PREPARE p AS SELECT id, a FROM t GROUP BY id;")
    client.must("EXECUTE p;")
    client.must("ALTER TABLE t DROP CONSTRAINT key")
    return [(error["C"], error.get("P")) for error in client.query("EXECUTE p;").errors]


def case(site):
    server = site.postgres()
    same(play(server), play(site.proxy(server)))


main(case)
