"""An upstream's only standby is promoted. Its clients must be disconnected, since nothing can serve them again. Others must stay."""

from rig import expect, main, until

STATES = {"idle": "SELECT 1", "in a transaction": "BEGIN; SELECT 1", "pinned": "SELECT pg_advisory_lock_shared(1)"}


def case(site):
    server = site.postgres(fsync="off")
    standby = server.backup(standby=True).start()
    config = f"[upstreams.reads]\nupstream = '{standby.url()}'\nstandby = true\ndatabases = 'replica=postgres'"
    node = site.proxy(server, "--config", site.write("config.toml", config))
    assert until(lambda: node.get("/readyz/reads")[0] == node.get("/readyz/default")[0] == 200, 60)
    clients = {state: node.wire(database="replica") for state in STATES}
    for state, sql in STATES.items():
        clients[state].must(sql)
    writer, console = node.wire(), node.wire(database="pgcarpool.reads")

    standby.promote()
    assert until(lambda: "it is not a standby" in node.get("/readyz/reads")[1], 60)
    for state, client in clients.items():
        expect(client.read().end in ("closed", "reset"), f"a client that was {state} is still connected")
    expect(writer.query("SELECT 1").ok, "a client of the primary was disconnected")
    expect(console.query("SHOW VERSION").ok, "the console was disconnected")


main(case)
