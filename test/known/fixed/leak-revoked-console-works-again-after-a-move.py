"""The open console of a dropped role runs commands again once a paused node has moved to another cluster.

An admin's role is dropped (or its password changed) while its console is open. Within 15 minutes the node is paused and moved. That console can now RESUME,
KILL and so on, though neither cluster admits it.

Control: no move; the console is then ended.
"""

import psycopg

from rig import CONTROL, HOST, expect, main, until

HBA = "host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n"


def case(site):
    old, new = site.postgres(hba=HBA), site.postgres(hba=HBA)
    old.sql("CREATE ROLE leaver LOGIN PASSWORD 'a'")
    link = site.relay(old)
    node = site.proxy(link, "--admin-users", "postgres,leaver")
    leaver = psycopg.connect(host=HOST, port=node.port, user="leaver", password="a", dbname="pgcarpool", autocommit=True)
    old.sql("DROP ROLE leaver")
    console = node.wire(database="pgcarpool")
    console.must("PAUSE")
    if not CONTROL:
        link.target = new.port
        old.stop()
        assert until(lambda: node.log().count("found the primary") == 2, 60)
    leaver.pgconn.exec_(b"RESUME")
    expect("user=leaver command=RESUME" not in node.log(), "a role that was dropped before the PAUSE, and exists in neither cluster, has resumed the node")


main(case)
