"""A bare PAUSE and RESUME disconnects the clients of a role that has been given its first password.

The server trusts the node, and local clients got in without a password. The operator gives the role one, as the changelog's upgrade
table advises. The clients go on, as security.md says. At the next PAUSE and RESUME, with no restart and no terminated backend, all get 57P01.

Who meets it: plain use, if the node opens no backend for the role between the change and the pause. New since f9b920d.
Control: the role gets no password.
"""

import time

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN", "CREATE TABLE t (v int)", "GRANT ALL ON t TO app")
    node = site.proxy(server)
    clients = [node.wire("app") for _ in range(5)]
    for client in clients:
        client.must("TABLE t")
    if not CONTROL:
        server.sql("ALTER ROLE app PASSWORD 'first'")
    for client in clients:
        client.must("TABLE t")

    node.console("PAUSE")
    time.sleep(1)
    node.console("RESUME")

    failed = {}
    for _ in range(3):
        for number, client in enumerate(clients):
            if not (reply := client.query("INSERT INTO t VALUES (2)")).ok:
                failed.setdefault(number, reply)
        time.sleep(0.3)
    expect(not failed, f"{len(failed)} of 5 clients were ended: {next(iter(failed.values()), '')}")


main(case)
