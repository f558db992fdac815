"""A role in backend-password-roles gets a new password, and its file follows some seconds later. Meanwhile a few jobs use a temporary table and leave.
The node closes the pool's last backend, and the role's other clients get 58000 and are ended. Without that setting they all stay, as direct ones do.

Control: the same rotation and jobs, without backend-password-roles.
Found by a model trying public bug reports.
"""

import contextlib
import os
import threading
import time

import psycopg

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    server.sql("CREATE ROLE app LOGIN PASSWORD 'old'", "CREATE TABLE t (v text)", "GRANT ALL ON t TO app")
    os.mkdir(f"{site.dir}/secrets")
    site.write("secrets/app", "old\n")
    node = site.proxy(server, *([] if CONTROL else ["--backend-password-roles", "app", "--backend-password-dir", f"{site.dir}/secrets"]))
    connect = lambda end, n: [psycopg.connect(end.url("app", password="old"), autocommit=True) for _ in range(n)]
    direct, workers, jobs = connect(server, 3), connect(node, 3), connect(node, 6)

    def work(clients):
        outcomes = []
        for client in clients:
            try:
                outcomes.append(client.execute("INSERT INTO t VALUES ('x')").statusmessage)
            except psycopg.Error as error:
                outcomes.append(error.sqlstate or "ended")
        return outcomes

    work(workers)
    for job in jobs:  # or each would wait for the file
        job.execute("SET statement_timeout = 1000")
    server.sql("ALTER ROLE app PASSWORD 'new'")
    for job in jobs:
        with contextlib.suppress(psycopg.Error):  # the manual lets these be refused
            job.execute("CREATE TEMPORARY TABLE scratch (n int)")
        job.close()
        time.sleep(0.1)
    follows = threading.Timer(3, site.write, ["secrets/app", "new\n"])  # the workers may wait for that
    follows.start()
    during = work(workers)
    follows.join()
    same((work(direct), work(direct)), (during, work(workers)), "three workers' inserts, before and after the file has followed")


main(case)
