"""The old primary is fenced by the manual's second way, with CONNECTION LIMIT 0, and the node never follows the promoted standby.

The operator has the old primary refuse logins, ends its sessions, and promotes the standby. The node takes the refusal, 53300, for proof that the
old primary "still takes writes". After 2 s it has marked the standby as having written beside it, so it stays down even once the old primary
is stopped, and each node needs USE.

Control: the logins are refused by pg_hba.conf.
Found by a model testing the operator's tools.
"""

import time

from rig import CONTROL, HOST, expect, main, until


def case(site):
    old = site.postgres()
    old.sql("CREATE TABLE t (v int)", "CREATE ROLE carpool LOGIN", "CREATE ROLE app LOGIN", "GRANT ALL ON t TO app")
    new = old.backup(standby=True).start()
    node = site.proxy(f"postgres://carpool@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable")
    node.sql("INSERT INTO t VALUES (1)", user="app")
    old.await_check()

    if CONTROL:
        with open(f"{old.data}/pg_hba.conf", "w") as file:
            file.write("host all,replication postgres 127.0.0.1/32 trust\n")
        old.sql("SELECT pg_reload_conf()", "SELECT pg_sleep(0.5)")
    else:
        old.sql("ALTER DATABASE postgres CONNECTION LIMIT 0")
    old.sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename IN ('app', 'carpool')")
    until(lambda: not node.ready(), 60)
    time.sleep(1)  # for so long a limit may be merely full
    new.promote()
    new.sql("ALTER DATABASE postgres CONNECTION LIMIT -1")

    def follows():
        return node.count("pgcarpool_primary_generation") == 2

    if not until(follows, 30):
        fenced = node.get("/readyz")[1]
        old.stop()
        expect(until(follows, 10), f"30 s after the promotion: {fenced} And 10 s after the old primary was stopped too: {node.get('/readyz')[1]}")


main(case)
