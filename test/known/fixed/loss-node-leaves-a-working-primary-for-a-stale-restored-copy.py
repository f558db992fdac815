"""A node leaves a healthy primary for a listed host that was restored from an old backup. Acknowledged rows vanish, and two nodes split.

The standby's host is down when the node starts (or when the primary restarts). It is rebuilt from a backup, but with recovery.signal,
a restore tool's default, and not standby.signal. So it comes up writable on timeline 2. Within 2 s the node moves there, though its
primary never failed and it logs that the copy lacks commits. It confirms rows on the copy, with IDs that it has given out before.
When the operator stops the copy, the node refuses the true primary until it is restarted.

Who meets it: an ordinary fault and an operator's slip.
Control: the copy comes up as a standby.
"""

from rig import CONTROL, HOST, expect, main, until


def case(site):
    primary = site.postgres()
    primary.sql("CREATE TABLE t (id serial PRIMARY KEY, v text)")
    copy = primary.backup()
    node = site.proxy(f"postgres://postgres@{HOST}:{primary.port},{HOST}:{copy.port}/postgres?sslmode=disable", use=primary)
    for _ in range(20):
        node.sql("INSERT INTO t (v) VALUES ('before')")

    copy.configure(restore_command="false")
    open(f"{copy.data}/{'standby' if CONTROL else 'recovery'}.signal", "w").close()
    copy.start()
    node.resists(copy, primary, 7)
    until(node.ready)

    seen, given = node.value("SELECT count(*) FROM t"), node.value("INSERT INTO t (v) VALUES ('after') RETURNING id")
    stored = primary.value("SELECT count(*) FROM t")
    copy.stop()
    until(lambda: not node.ready(), 3)
    expect(
        (seen, stored) == ("20", "21"),
        f"the node shows {seen} of 20 acknowledged rows, and gave the next the ID {given}; the primary, which never failed, has {stored} of 21; "
        f"with the copy stopped, /readyz is {node.get('/readyz')[0]}",
    )


main(case)
