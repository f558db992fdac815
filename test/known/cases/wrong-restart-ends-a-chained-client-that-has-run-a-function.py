"""A transaction runs a function or trigger, and ends in COMMIT AND CHAIN. A restart of PostgreSQL in a PAUSE then ends that idle session.

So does a crash right behind any such transaction. Control: no function runs.
"""

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE FUNCTION two() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2; END'")
    node = site.proxy(server)
    client, console = node.wire(), node.wire(database="pgcarpool")
    for statement in "BEGIN", "SELECT 2" if CONTROL else "SELECT two()", "COMMIT AND CHAIN":
        client.must(statement)
    console.must("PAUSE")
    server.stop()
    server.start()
    console.must("RESUME")
    until(node.ready)
    reply = client.query("SELECT 2")
    expect(reply.ok, f"the next statement gets {reply}")


main(case)
