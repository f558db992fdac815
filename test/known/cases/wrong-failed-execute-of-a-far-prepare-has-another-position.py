"""DDL breaks a statement whose PREPARE was over 8,192 characters into its query. The error of its EXECUTE has another position than directly."""

from rig import CONTROL, main, same


def play(endpoint):
    client = endpoint.wire()
    client.must("CREATE TEMP TABLE t (id int CONSTRAINT key PRIMARY KEY, a int)")
    client.must(f"/* {'x' * (8000 if CONTROL else 9000)} */ PREPARE p AS SELECT id, a FROM t GROUP BY id")
    client.must("EXECUTE p")
    client.must("ALTER TABLE t DROP CONSTRAINT key")
    return [(error["C"], error.get("P")) for error in client.query("EXECUTE p").errors]


def case(site):
    server = site.postgres()
    same(play(server), play(site.proxy(server)))


main(case)
