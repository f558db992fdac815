"""SIGTERM to a paused node leaves held statements waiting for 30 s, with no way to RESUME, and the node exits with 1.

Control: the pause is ended before the signal.
"""

import signal

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE event (who text)")
    node = site.proxy(server)
    statements = {"merged": "INSERT INTO event VALUES ('merged')", "passed": "BEGIN; INSERT INTO event VALUES ('passed'); COMMIT"}
    clients = {who: node.wire() for who in statements}

    node.console("PAUSE")
    for who, client in clients.items():
        if client.send(Query(statements[who])).read(timeout=0.2).end != "silent":
            raise RuntimeError("the pause did not hold a statement")
    if CONTROL:
        node.console("RESUME")
    node.signal(signal.SIGTERM)

    for who, client in clients.items():
        reply = client.read(timeout=15)
        client.close()
        stored = bool(server.sql(f"SELECT FROM event WHERE who = '{who}'"))
        told = "INSERT 0 1" in reply.tags if stored else reply.code not in (None, "08007")
        expect(told, f"15 s after the signal the {who} insert has got {reply}, and its row is {'' if stored else 'not '}stored")
    until(lambda: not node.alive())
    expect(node.process.poll() == 0, f"the exit status is {node.process.poll()}")


main(case)
