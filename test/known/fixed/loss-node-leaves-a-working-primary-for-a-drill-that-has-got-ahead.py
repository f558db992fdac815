"""A node leaves a working primary for a standby that was promoted in a drill, if the drill ran more transactions than the primary has since.

A standby is promoted, tested with 100 writes, and shut down. The node is restarted, and confirms rows on the primary, which never failed.
When the drill's machine boots, the node moves there within 2 s, and those rows are gone.

Who meets it: a drill with a load test, beside a quiet primary. New since f9b920d, which is right; it shows on 30c8bcd7, and 2bb17ee0 was meant to end it.
Control: the drill makes one write.
"""

from rig import CONTROL, HOST, expect, main, until


def case(site):
    primary = site.postgres()
    primary.sql("CREATE TABLE t (v int)")
    standby = primary.backup(standby=True).start()
    node = site.proxy(f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable", env={"XDG_STATE_HOME": f"{site.dir}/state"})
    standby.promote()
    standby.sql(*["INSERT INTO t VALUES (1)"] * (1 if CONTROL else 100))
    standby.stop()
    node.process.terminate()
    node.process.wait()
    node.start(use=primary).sql(*["INSERT INTO t VALUES (2)"] * 10, "SELECT pg_sleep(1)")
    standby.start()
    node.resists(standby, primary)
    until(node.ready)
    left = node.value("SELECT count(*) FROM t WHERE v = 2")
    expect(left == "10", f"of 10 confirmed rows, the node now reads {left}")


main(case)
