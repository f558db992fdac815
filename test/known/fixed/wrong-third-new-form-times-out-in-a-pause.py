"""In a pause, a login's clients send inserts of three forms that the node has yet to study. One gets 57014 from its statement_timeout, and the others wait for RESUME.

Who meets it: an ordinary operation: a pause on a node that has just started or been upgraded, or with seldom used forms, and clients with a short timeout.
Control: there are two forms.
"""

from rig import CONTROL, Query, expect, main


def case(site):
    server = site.postgres()
    tables = ["a", "b"] if CONTROL else ["a", "b", "c"]
    server.sql(*(f"CREATE TABLE {table} (n int)" for table in tables))
    node = site.proxy(server)
    clients = [node.wire(statement_timeout="5s") for _ in tables]
    node.console("PAUSE")
    for client, table in zip(clients, tables):
        client.send(Query(f"INSERT INTO {table} VALUES (1)"))
    early = [reply for client in clients if (reply := client.read(timeout=4)).end != "silent"]
    expect(not early, f"before RESUME an insert got {early}")
    node.console("RESUME")
    expect(all(client.read().ok for client in clients), "a held insert failed")


main(case)
