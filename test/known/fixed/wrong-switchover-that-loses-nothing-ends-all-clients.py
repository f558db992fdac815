"""A planned switchover in a PAUSE loses no transaction, yet the node ends every client and logs that commits were lost.

The operator pauses, waits until the standby has all, promotes it, stops the old primary, and resumes. Between the promotion and
the stop, the old primary writes a record of its own: here the snapshot that its background writer logs within 15 s of any work.
A checkpoint or a vacuum would do too. No transaction ID is used, so there is not even a lost rollback.

Who meets it: plain use. failover.md: "When you promote a standby, do one of these to the old primary: Stop it".
Control: the old primary is stopped before the promotion.
"""

import time

from rig import CONTROL, HOST, expect, main, until

NEXT_ID = "SELECT pg_snapshot_xmax(pg_current_snapshot())"
FLUSHED = "SELECT pg_current_wal_flush_lsn()"


def case(site):
    old = site.postgres(autovacuum="off", fsync="off")
    new = old.backup(standby=True).start()
    old.sql("CREATE TABLE history AS SELECT generate_series(1, 300000) AS step")  # so that a checkpoint has work to do
    node = site.proxy(f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable")
    client, console = node.wire(), node.wire(database="pgcarpool")
    client.must("INSERT INTO history VALUES (0)")

    console.must("PAUSE")
    end, next_id = old.value(FLUSHED), old.value(NEXT_ID)
    assert until(lambda: new.value(f"SELECT pg_last_wal_replay_lsn() >= '{end}'") == "t")
    if CONTROL:
        old.stop()
    new.promote()
    if not CONTROL:
        end = new.value("SELECT pg_last_wal_replay_lsn()")
        if not until(lambda: old.value(f"{FLUSHED} > '{end}'") == "t", 1, 0.2):
            old.sql("CHECKPOINT")
        time.sleep(1.5)  # a health check, each half second, sees it
        assert old.value(NEXT_ID) == next_id == new.value(NEXT_ID), "a transaction has run"
        old.stop()
    assert until(lambda: "generation=2" in node.log())
    console.must("RESUME")

    reply = client.query("INSERT INTO history VALUES (0)")
    expect(reply.ok, f"no transaction was lost, but an idle client got {reply}; the log speaks of lost commits: {'lacks commits' in node.log()}")


main(case)
