"""A listed standby was promoted in a drill. One login to the working primary then fails, or that restarts, and the node moves to the drill's server.

Confirmed rows vanish, and later ones go when the copy is thrown away.

Who meets it: a drill on a listed host, and an ordinary fault.
Control: the standby is not promoted.
"""

from rig import CONTROL, HOST, Refused, expect, main, until


def play(site, fault):
    primary = site.postgres(autovacuum="off")
    primary.sql("CREATE TABLE t (v int)", "CREATE ROLE app SUPERUSER LOGIN")
    drill, link = primary.backup(standby=True).start(), site.relay(primary)
    node = site.proxy(f"postgres://postgres@{HOST}:{link.port},{HOST}:{drill.port}/postgres?sslmode=disable", "--connect-timeout", "1m")
    if not CONTROL:
        drill.promote()
        assert until(lambda: "both take writes" in node.get("/readyz")[1], 60)  # a younger promotion is taken for a switchover
    if fault != "dial":
        drill.sql("CHECKPOINT")
    if fault != "quiet restart":  # which the node meets with no word from the operator
        node.use(link)
        node.sql("INSERT INTO t VALUES (1)")
    if fault == "dial":
        failures = [1]
        link.inspect = lambda _, data: not (b"user\0app\0" in data and failures and failures.pop())
    else:
        node.console("PAUSE"), node.console("RESUME")  # so the node has just checked the primary
        primary.stop()
        assert until(lambda: CONTROL or f"({HOST}:{link.port}" in node.get("/readyz")[1] or "timeline=2" in node.log(), 60)
        primary.start()
        node.resists(drill, link, 1)

    def port():
        try:
            return node.value("SHOW port", user="app")
        except Refused:
            return None

    return until(port, 60) != str(primary.port)


def case(site):
    moved = [fault for fault in ("dial", "restart", "quiet restart") if play(site, fault)]
    expect(not moved, f"the node has left the primary after: {moved}")


main(case)
