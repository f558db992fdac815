"""On a node's Unix socket, a cancel that comes after its statement's answer fails the client's next statement with 57014.

A driver's timeout often fires just as the answer arrives. libpq's cancel returns only when the other end has dealt with it, so directly it finds
an idle session and does nothing. Here psycopg2 runs a tenant's transaction with SET LOCAL ROLE, has its COMMIT answered, cancels, and only then
sends an insert. The database is 5 ms away, so the node is still resetting the backend when the cancel comes. The valid insert is refused.

Who meets it: plain use of query timeouts, with the documented `listen = DIRECTORY:PORT`.
Control: the same client uses the node's TCP port.
"""

import time

import psycopg2

from rig import CONTROL, HOST, Node, expect, main

TRIES = 30


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE tenant", "CREATE TABLE history (n int)")
    link = site.relay(server)
    link.inspect = lambda direction, _: direction == "up" or not time.sleep(0.005)
    node = Node(site, link.url(), [])
    node.command[node.command.index("--listen") + 1] += f",{site.dir}:{node.port}"
    node.start()
    client = psycopg2.connect(host=HOST if CONTROL else site.dir, port=node.port, user="postgres")
    client.autocommit = True
    cursor, failed = client.cursor(), 0
    for n in range(TRIES):
        for statement in "BEGIN", "SET LOCAL ROLE tenant", "SELECT current_user", "COMMIT":
            cursor.execute(statement)
        client.cancel()
        try:
            cursor.execute("INSERT INTO history VALUES (%s)", (n,))
        except psycopg2.errors.QueryCanceled:
            failed += 1
    expect(not failed, f"{failed} of {TRIES} inserts that were sent after the cancel had returned got 57014")


main(case)
