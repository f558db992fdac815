"""While the synchronous standby is away and others commit, a Query of several reads at a low synchronous_commit gets no answer.

Control: the standby stays.
"""

import threading
import time

from rig import CONTROL, expect, main, until

READS = [("SET synchronous_commit = local", "BEGIN READ ONLY; SELECT * FROM t; COMMIT")]


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql(
        "CREATE ROLE app LOGIN; CREATE TABLE t (id int); GRANT SELECT ON t TO app",
        "CREATE FUNCTION quiet() RETURNS int LANGUAGE plpgsql SET client_min_messages = error AS 'BEGIN RETURN 1; END'",
    )
    standby = server.backup(standby=True).start()
    server.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    until(lambda: server.sql("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'"))
    node, clients = site.proxy(server), []
    for setting, read in READS:
        node.sql(read, read, user="app")
        clients.append(node.wire(user="app"))
        clients[-1].must(setting)
    if not CONTROL:
        standby.stop()

    def commit():
        other = server.wire()
        other.must("SET synchronous_commit = local")
        while other.query("SELECT txid_current()").ok:
            pass

    for _ in range(2):
        threading.Thread(target=commit, daemon=True).start()
    time.sleep(3)  # for the node to notice
    silent = [read for client, read in zip(clients, READS) if client.query(read[1], timeout=4).end == "silent"]
    expect(not silent, f"no answer in 4 s to {silent}")


main(case)
