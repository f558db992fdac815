"""node-postgres ends a client that is still connecting. The node answers with FATAL 08P01, which ends the application as an unhandled rejection.

client.connect(); client.end() sends Terminate in place of a startup packet. The server only logs that and closes, which the driver expects.
The driver's own test of this, quick-disconnect-tests.js, passes directly and fails through a node. Seen with node-postgres 8.23; these are its bytes.

Who meets it: plain use, but seldom: an application that gives up a connection at once, as at a shutdown or an aborted request.
Control: the client closes without sending Terminate.
"""

import contextlib
import socket

from rig import CONTROL, HOST, main, message, same


def answer(endpoint):
    received = b""
    with socket.create_connection((HOST, endpoint.port), timeout=20) as client, contextlib.suppress(ConnectionError):
        client.sendall(b"" if CONTROL else message("X"))
        client.shutdown(socket.SHUT_WR)
        while data := client.recv(4096):
            received += data
    return received


def case(site):
    server = site.postgres()
    same(answer(server), answer(site.proxy(server)))


main(case)
