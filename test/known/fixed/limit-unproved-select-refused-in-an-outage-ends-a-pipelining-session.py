"""The database is down, and a SELECT times out with an insert behind it. The session goes on if the SELECT is proved to leave nothing, and else is told that neither has run."""

from rig import Query, expect, main, same, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE history (n int)")
    node = site.proxy(server, "--park-timeout", "1s")
    proved, unproved = (node.wire(statement_timeout="500ms") for _ in range(2))
    node.sql("SELECT count(*) FROM history")
    server.stop()
    assert until(lambda: not node.ready())

    proved.send(Query("SELECT count(*) FROM history"), Query("INSERT INTO history VALUES (1)"))
    same([([], [], [code], "I") for code in ("57014", "53000")], [proved.read().gist for _ in range(2)])
    reply = unproved.send(Query("SELECT count(*) FROM unknown"), Query("INSERT INTO history VALUES (1)")).read()
    same(([], [], ["57014"], "closed"), reply.gist)
    expect("nor any behind it has run" in reply.errors[0]["D"], f"the client was told {reply.errors}")


main(case)
