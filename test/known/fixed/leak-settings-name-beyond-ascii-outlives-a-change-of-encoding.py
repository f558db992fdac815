"""A client makes a custom setting with a name beyond ASCII, and then leaves UTF8. It lost the value, and other clients got the name.

Control: it stays in UTF8.
"""

from rig import CONTROL, main, same

CHANGE = f"SET client_encoding = {'UTF8' if CONTROL else 'LATIN1'}"
READ = "SELECT current_setting('app.ä', true)"
PLAYS = [
    [f"SET app.ä = 1; {CHANGE}"],
    ["BEGIN", "SET LOCAL app.ä = 1", CHANGE, "COMMIT"],
    ["SET app.ä = 1", CHANGE, "SET work_mem = 5000"],
    ["SET app.ä = 1", CHANGE, "RESET ALL"],
]


def play(endpoint, statements):
    client = endpoint.wire()
    for statement in statements:
        client.must(statement)
    own, others = client.must(READ.encode(client.settings["client_encoding"])), [endpoint.wire() for _ in range(3)]
    seen = [other.must(f"BEGIN; {READ}") for other in others]
    for each in [client, *others]:
        each.close()
    return own, seen


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    for statements in PLAYS:
        same(play(server, statements), play(node, statements), statements)


main(case)
