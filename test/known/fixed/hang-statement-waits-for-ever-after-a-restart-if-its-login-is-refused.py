"""A role's password has been changed, and later the server restarts. The first client or two get 28P01, as the manual says. The others get no answer at all:
no error, no close, and no end at backend-wait (it was seen to last four minutes). SHOW CLIENTS calls them idle, and the node tries the old password every second.

Control: the role's backends are terminated in place of the restart. Each client then gets 28P01 within a second or so.
Found by a model trying public bug reports.
"""

import threading
import time

import psycopg

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    server.sql("CREATE ROLE app LOGIN PASSWORD 'old'", "CREATE TABLE t (v text)", "GRANT ALL ON t TO app")
    node = site.proxy(server)
    clients = [psycopg.connect(node.url("app", password="old"), autocommit=True) for _ in range(4)]
    outcomes = ["no answer"] * len(clients)

    def insert(n):
        try:
            outcomes[n] = clients[n].execute("INSERT INTO t VALUES ('x')").statusmessage
        except psycopg.Error as error:
            outcomes[n] = error.sqlstate or "closed"

    server.sql("ALTER ROLE app PASSWORD 'new'")
    if CONTROL:
        server.sql("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'app'")
    else:
        server.stop()
        server.start()
    until(node.ready)
    for n in range(len(clients)):
        threading.Thread(target=insert, args=[n], daemon=True).start()
        time.sleep(0.2)
    until(lambda: "no answer" not in outcomes, 45)
    expect("no answer" not in outcomes, f"45 s after their inserts, with a backend-wait of 30 s, the clients have {outcomes}")


main(case)
