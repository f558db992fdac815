"""A transaction runs a function, and ends in COMMIT AND CHAIN. Its session outlives a restart of PostgreSQL in a PAUSE.
It does so even if the function is replaced meanwhile, since the transaction was checked at its end.

Control: no function runs.
"""

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    create = "CREATE OR REPLACE FUNCTION {}() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2; END'".format
    server.sql(create("kept"), create("replaced"))
    node = site.proxy(server, "--backend-wait", "2m")
    clients, console = {name: node.wire(timeout=150) for name in ("kept", "replaced")}, node.wire(database="pgcarpool", timeout=150)
    node.sql("SELECT kept(), replaced()")
    for name, client in clients.items():
        for statement in "BEGIN", "SELECT 2" if CONTROL else f"SELECT {name}()", "COMMIT AND CHAIN":
            client.must(statement)
    console.must("PAUSE")
    server.sql(create("replaced"))
    server.stop()
    server.start()
    console.must("RESUME")
    until(node.ready)
    for name, client in clients.items():
        reply = client.query("SELECT 2")
        expect(reply.ok, f"with a function that is {name}, the next statement gets {reply}")


main(case)
