"""A prepared insert whose first run timed out in a pause gets 25P02 in a failed transaction."""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE history (n int)")
    node, codes = site.proxy(server, "--park-timeout", "1s"), []
    run = Bind(1, statement="put") + Execute() + SYNC
    for end in server, node:
        client = end.wire()
        if end is node and not CONTROL:
            node.console("PAUSE")
        assert client.send(Parse("INSERT INTO history VALUES ($1)", "put"), run).read().kinds.startswith("1")  # it is prepared
        node.console("RESUME")
        client.query("BEGIN; SELECT 1 / 0")
        codes.append(client.send(run).read().code)
    same(*codes)


main(case)
