"""The database is down, and a SELECT that is proved to leave nothing times out with an insert behind it. Each gets its error, and the session goes on."""

from rig import Query, main, same, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE history (n int)")
    node = site.proxy(server, "--park-timeout", "1s")
    client = node.wire(statement_timeout="500ms", timeout=120)
    node.sql("SELECT count(*) FROM history")
    server.stop()
    assert until(lambda: not node.ready(), 60)
    client.send(Query("SELECT count(*) FROM history"), Query("INSERT INTO history VALUES (1)"))
    same([([], [], [code], "I") for code in ("57014", "53000")], [client.read().gist for _ in range(2)])


main(case)
