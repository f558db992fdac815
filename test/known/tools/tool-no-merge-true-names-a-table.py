"""`no-merge = true` in the config file is taken as a table named true, so the node starts and merges everything.

Control: the file says no-merge = ["*"].
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE event (n int)")
    config = site.write("pgcarpool.toml", 'no-merge = ["*"]\n' if CONTROL else "no-merge = true\n")
    node = site.proxy(server, "--config", config, wait=False)
    until(lambda: node.ready() or not node.alive())
    if not node.alive() and not CONTROL:
        expect("no-merge" in node.log(), "the node ended without naming the setting")
        return "the value is refused"

    clients = [node.wire() for _ in range(40)]
    for n in range(20):
        for client in clients:
            client.send(Parse("INSERT INTO event (n) VALUES ($1)"), Bind(n), Execute(), SYNC)
        if not all(client.read().ok for client in clients):
            raise RuntimeError("an insert failed")
    merged = int(server.value("SELECT count(*) - count(DISTINCT xmin::text) FROM event"))
    expect(not merged, f"the node started, and {merged} rows shared a transaction")


main(case)
