"""A restart of PostgreSQL within a PAUSE ends a client whose last statement was COMMIT AND CHAIN or `COMMIT; BEGIN`.

operation.md says that such a client "counts as idle", and that "only pinned and listening clients are then disconnected, and those
with an old password". This one is none of them, and PAUSE warns of nobody. Its next statement gets FATAL 57P01 or 08006.

Who meets it: plain use, by code that ends each transaction in that way.
Control: the client sends COMMIT, and BEGIN only after the pause.
"""

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE ledger (entry text)")
    node = site.proxy(server)
    clients = {ending: node.wire() for ending in ("COMMIT AND CHAIN", "COMMIT; BEGIN")}
    for ending, client in clients.items():
        for statement in "BEGIN", "INSERT INTO ledger VALUES ('before')", "COMMIT" if CONTROL else ending:
            client.must(statement)

    console = node.wire(database="pgcarpool")
    console.must("PAUSE")
    server.stop()
    server.start()
    console.must("RESUME")
    until(node.ready)

    for ending, client in clients.items():
        if CONTROL:
            client.must("BEGIN")
        reply = client.query("INSERT INTO ledger VALUES ('after')")
        expect(reply.ok, f"after {ending}, the next statement gets {reply}")


main(case)
