"""Pinned clients go on writing after PAUSE has returned, so a planned switchover loses their acknowledged rows.

Control: the clients hold no advisory lock and no temporary table.
"""

from rig import CONTROL, HOST, expect, main, until


def case(site):
    old = site.postgres()
    old.sql("CREATE TABLE ledger (who text)")
    new = old.backup(standby=True).start()
    node = site.proxy(f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable")
    locker, stager = node.wire(), node.wire()
    if not CONTROL:
        locker.must("SELECT pg_advisory_lock(1)")
        stager.must("CREATE TEMP TABLE staging (n int)")
    writes = {
        "locker": (locker, "BEGIN; INSERT INTO ledger VALUES ('locker'); COMMIT"),
        "stager": (stager, "INSERT INTO ledger VALUES ('stager')"),
    }

    node.console("PAUSE")
    position = old.value("SELECT pg_current_wal_lsn()")
    if not until(lambda: new.value(f"SELECT pg_last_wal_replay_lsn() >= '{position}'") == "t"):
        raise RuntimeError("the standby did not catch up")
    new.promote()
    replies = {who: client.query(sql, timeout=2) for who, (client, sql) in writes.items()}
    old.stop()
    node.console("RESUME")
    replies = {who: writes[who][0].read() if reply.end == "silent" else reply for who, reply in replies.items()}

    acknowledged = {who for who, reply in replies.items() if reply.ok}
    stored = {who for (who,) in new.sql("SELECT who FROM ledger")}
    expect(acknowledged <= stored, f"acknowledged during the pause, and not on the new primary: {sorted(acknowledged - stored)}")
    return f"{len(acknowledged)} acknowledged, {len(stored)} stored"


main(case)
