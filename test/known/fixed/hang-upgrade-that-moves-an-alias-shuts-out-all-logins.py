"""After an UPGRADE that leads an alias elsewhere, the node answers no login at all while one row of that alias is in a stuck flush.

A section's synchronous standby is away (or its server stalls), so a merged row of the alias `shop` waits. The operator points
the alias at another cluster by UPGRADE, as upstreams.md says. UPGRADE never returns. From then on every new connection hangs
before its first packet is read: those of the healthy default upstream, the console, and cancel requests. `login-timeout` does
not run, and /readyz stays 200, so a balancer keeps sending clients. It lasts until the standby is back.

Who meets it: an ordinary fault, and the documented way to route around it. New since f9b920d.
Control: no row is under way at the UPGRADE.
"""

from rig import CONTROL, Node, Query, Refused, expect, main, until


def case(site):
    healthy, troubled = site.postgres(), site.postgres()
    for server in healthy, troubled:
        server.sql("CREATE TABLE t (v int)")
    default = f'upstream = "{healthy.url()}"\nlogin-timeout = "5s"\n'
    section = f'[upstreams.other]\nupstream = "{troubled.url()}"\n'
    node = Node(site, "", ["--config", site.write("node.toml", default + section + 'databases = ["shop=postgres", "ledger"]\n')])
    del node.command[2:4]  # the upstream comes from the file
    node.start()
    until(lambda: node.get("/readyz/other")[0] == node.get("/readyz/default")[0] == 200)
    client = node.wire(database="shop")
    client.must("INSERT INTO t VALUES (1)")

    troubled.sql("ALTER SYSTEM SET synchronous_standby_names = 'away'", "SELECT pg_reload_conf()")
    direct = troubled.wire()
    until(lambda: direct.query("INSERT INTO t VALUES (0)", timeout=1).end == "silent")
    if not CONTROL:
        client.send(Query("INSERT INTO t VALUES (2)"))
        if not until(lambda: troubled.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'") == "2"):
            raise RuntimeError("the row does not wait")

    site.write("node.toml", default + 'databases = ["shop=postgres"]\n' + section + 'databases = ["ledger"]\n')
    console = node.wire(database="pgcarpool").send(Query("UPGRADE"))
    if not until(lambda: "upgraded" in node.log()):
        raise RuntimeError(node.log()[-300:])

    unanswered = []
    for database in "postgres", "pgcarpool":
        try:
            node.wire(database=database, timeout=20)
        except Refused as refusal:
            unanswered.append(f"{database}: {refusal.args[0].end}")
    expect(not unanswered, f"logins after 20 s each: {unanswered}; /readyz is {node.get('/readyz')[0]}; UPGRADE: {console.read(timeout=1).end}")


main(case)
