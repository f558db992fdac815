"""DROP DATABASE of the URL's database fails with 55006, since the node's own backend was busy with a login when the drop began.

Who meets it: a restore while the node serves other databases.
Control: nobody logs in.
"""

import threading

from rig import CONTROL, Query, expect, main, until

LOOK_UP = "SELECT 'none' FROM pg_catalog.pg_advisory_xact_lock_shared(1::pg_catalog.int8) WHERE $1::pg_catalog.text IS NOT NULL"


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE DATABASE shop")
    node = site.proxy(server.url(database="shop"), "--auth-query", LOOK_UP)
    until(lambda: server.value("SELECT count(*) FROM pg_stat_activity WHERE datname = 'shop'") == "1")
    holder, dropper = server.wire(database="shop"), server.wire()
    holder.must("SELECT pg_advisory_lock(1)")
    dropper.send(Query("DROP DATABASE shop"))
    if not CONTROL:
        threading.Thread(target=node.wire, daemon=True).start()
        until(lambda: server.sql("SELECT FROM pg_locks WHERE locktype = 'object' AND NOT granted"), 1)  # the check's login
    holder.close()
    expect((reply := dropper.read()).ok, f"the drop failed: {reply}")


main(case)
