"""DROP DATABASE of the URL's database fails with 55006, since the node's own backend was busy with a login when the drop began.

Who meets it: a restore while the node serves other databases.
Control: nobody logs in.
"""

import threading

from rig import CONTROL, Query, expect, main, until

LOOK_UP = "SELECT 'none' FROM pg_catalog.pg_advisory_xact_lock_shared(1::pg_catalog.int8) WHERE $1::pg_catalog.text IS NOT NULL"
JUST_CHECKED = """SELECT state = 'idle' AND state_change > backend_start + '2 s' AND now() - state_change BETWEEN '30 ms' AND '200 ms'
FROM pg_stat_activity WHERE datname = 'shop' AND application_name LIKE 'pgcarpool%'"""


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE DATABASE shop")
    node = site.proxy(server.url(database="shop"), "--auth-query", LOOK_UP)
    _first, holder, dropper = node.wire(), server.wire(database="shop"), server.wire()
    holder.must("SELECT pg_advisory_lock(1)")
    until(lambda: server.sql(JUST_CHECKED) == [("t",)])
    dropper.send(Query("DROP DATABASE shop"))
    if not CONTROL:
        threading.Thread(target=node.wire, daemon=True).start()
        until(lambda: server.sql("SELECT FROM pg_locks WHERE locktype = 'object' AND NOT granted"), 1)  # the check's login
    holder.close()
    while (reply := dropper.read("CE", timeout=0.1)).end == "silent":
        if not CONTROL:
            threading.Thread(target=node.wire, daemon=True).start()  # keeps that backend in use
    expect(reply.tags, f"the drop failed: {reply}")


main(case)
