"""A database moves to another cluster by a new section and UPGRADE. Its CDC consumer stays connected to the old copy, and never gets another row.

Ordinary clients are ended, and come back to the new cluster. The stream sees no error, so it never connects again.

Who meets it: plain use.
Control: the consumer is restarted by hand after the move.
"""

from pathlib import Path

from rig import CONTROL, PGBIN, expect, main, until


def case(site):
    shared, billing = site.postgres(wal_level="logical"), site.postgres(wal_level="logical")
    for server in shared, billing:
        server.sql("CREATE DATABASE invoices")
        server.sql("CREATE TABLE t (v text)", "SELECT pg_create_logical_replication_slot('cdc', 'test_decoding')", database="invoices")
    node, out = site.proxy(shared, "--config", site.write("node.toml", "")), Path(site.write("changes", ""))
    command = [f"{PGBIN}/pg_recvlogical", "-d", node.url(database="invoices"), "-S", "cdc", "--start", "-f", out]
    consumer = site.spawn(command)
    node.sql("INSERT INTO t VALUES ('before')", database="invoices")
    if not until(lambda: "before" in out.read_text()):
        raise RuntimeError("the stream has not begun")

    billing.sql("SELECT pg_switch_wal()")  # from 19 on the consumer resumes at its last position, so this log must be ahead of that
    node.console("PAUSE")
    site.write("node.toml", f'[upstreams.billing]\nupstream = "{billing.url()}"\ndatabases = ["invoices"]\n')
    node.console("UPGRADE")
    node.console("RESUME")
    node.sql("INSERT INTO t VALUES ('after')", database="invoices")
    if CONTROL:
        consumer.kill()
        site.spawn(command)
    arrived = until(lambda: "after" in out.read_text(), 20)
    expect(arrived, f"after 20 s the consumer lacks the row; the old cluster's senders: {shared.sql('SELECT state FROM pg_stat_replication')}")


main(case)
