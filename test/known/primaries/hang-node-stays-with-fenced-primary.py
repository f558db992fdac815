"""When the old primary is fenced by its pg_hba.conf and the standby is promoted, a running node never moves to the new primary.

Control: the old primary is fenced by stopping it.
"""

from rig import CONTROL, HOST, Refused, expect, main, until

OTHERS = "FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()"


def runs(endpoint, statement):
    try:
        endpoint.sql(statement)
    except Refused:
        return False
    return True


def case(site):
    old = site.postgres()
    old.sql("CREATE TABLE event (n int)")
    new = old.backup(standby=True).start()
    node = site.proxy(f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable")
    node.sql("INSERT INTO event VALUES (1)")

    if CONTROL:
        old.stop()
    else:
        operator = old.wire()
        with open(f"{old.data}/pg_hba.conf", "w") as rules:
            rules.write("host all all all reject\n")
        operator.must("SELECT pg_reload_conf()")
        if not until(lambda: not runs(old, "SELECT now()")):
            raise RuntimeError("the old primary still admits logins")
        operator.must(f"SELECT pg_terminate_backend(pid, 5000) {OTHERS}")
    new.promote()

    moved = until(lambda: runs(node, "INSERT INTO event VALUES (2)"), 20, step=0.2)
    expect(moved, f"no insert has run for 20 s, and /readyz gives {node.get('/readyz')}")
    expect(new.sql("SELECT FROM event WHERE n = 2"), "an acknowledged row is not on the new primary")


main(case)
