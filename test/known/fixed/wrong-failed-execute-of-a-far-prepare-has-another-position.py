"""DDL breaks a statement whose PREPARE was far into its query. The error of its EXECUTE has the same position as directly."""

from rig import main, same


def play(endpoint):
    client = endpoint.wire()
    client.must("CREATE TEMP TABLE t (id int CONSTRAINT key PRIMARY KEY, a int)")
    client.must(f"/* é */ PREPARE near AS SELECT; /* {'é' * 90000} */ PREPARE p AS SELECT id, a FROM t GROUP BY id")
    client.must("EXECUTE p")
    client.must("ALTER TABLE t DROP CONSTRAINT key")
    return [(error["C"], error.get("P")) for error in client.query("EXECUTE p").errors]


def case(site):
    server = site.postgres()
    same(play(server), play(site.proxy(server)))


main(case)
