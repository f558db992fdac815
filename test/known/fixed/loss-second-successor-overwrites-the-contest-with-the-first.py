"""A node has taken an old primary while two later ones were down. Both return, and /readyz names the last to have answered. The operator takes that out of upstream, and the node confirms rows on the oldest again, beside the true primary.

Who meets it: two failovers in a row, with old primaries that nobody fences.
Control: only the true primary returns.
"""

from rig import CONTROL, HOST, Node, expect, main, until


def case(site):
    first = site.postgres(autovacuum="off", log_connections="on")
    first.sql("CREATE TABLE t (v text)", "CREATE ROLE proxy LOGIN IN ROLE pg_monitor")
    second = first.backup(standby=True).start()
    first.stop("immediate")
    second.promote()
    third = second.backup(standby=True).start()
    second.stop()
    third.promote()
    third.sql("CHECKPOINT")
    third.stop()
    first.start()

    def listing(*servers):
        hosts = ",".join(f"{HOST}:{server.port}" for server in servers)
        return site.write("node.toml", f'upstream = "postgres://proxy@{hosts}/postgres?sslmode=disable"\nadmin-users = ["postgres"]\n')

    node = Node(site, listing(first, second, third), [])
    node.command[node.command.index("--upstream")] = "--config"
    node.start(use=first)
    console = node.wire(database="pgcarpool")
    node.sql("INSERT INTO t VALUES ('early')")
    third.start()
    assert until(lambda: f"{third.port} both take writes" in node.get("/readyz")[1], 60)
    if not CONTROL:
        second.start()
        assert until(lambda: "authorized: user=proxy" in second.log(), 60)
        until(lambda: f"{second.port} both take writes" in node.get("/readyz")[1], 3)
    listing(first, third)  # the second is clearly a wrong one
    console.must("RELOAD")
    if until(node.ready, 3) and not until(lambda: not node.ready(), 5):
        node.sql("INSERT INTO t VALUES ('late')")
    expect(not first.sql("SELECT FROM t WHERE v = 'late'"), "the node confirms rows on timeline 1 again, beside a listed, writable host of timeline 3")


main(case)
