"""UPGRADE fails while the node serves a standby whose last commit is older than half of max-lag, as when the primary is idle and not listed.

Control: the primary is listed.
Found by a model testing the fixes for failovers.
"""

from rig import CONTROL, HOST, Refused, expect, main, until

MAX_LAG = 40


def case(site):
    primary = site.postgres(autovacuum="off")
    standby = primary.backup(standby=True).start()
    primary.sql("CREATE TABLE t (v int)")
    assert until(lambda: standby.sql("SELECT FROM pg_class WHERE relname = 't'"))
    hosts = ",".join(f"{HOST}:{one.port}" for one in ([standby, primary] if CONTROL else [standby]))
    node = site.proxy(f"postgres://postgres@{hosts}/postgres?sslmode=disable", "--standby", "--max-lag", f"{MAX_LAG}s")
    assert until(lambda: standby.value(f"SELECT now() - pg_last_xact_replay_timestamp() > '{MAX_LAG / 2} s'") == "t", MAX_LAG)
    try:
        node.console("UPGRADE")
    except Refused as error:
        expect(False, f"UPGRADE: {error}")
    expect(node.value("SELECT count(*) FROM t") == "0", "the new process does not read")


main(case)
