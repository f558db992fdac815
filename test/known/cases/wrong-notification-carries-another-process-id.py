"""A client's own notification carries a process ID other than the one it got at login, so it cannot filter out its own by that ID.

Control: the client knows its own notification by the payload.
"""

from rig import CONTROL, Query, main, same


def case(site):
    server = site.postgres()

    def is_own(endpoint):
        client = endpoint.wire()
        client.must("LISTEN news")
        client.send(Query("NOTIFY news, 'mine'"))
        while (received := client._next())[0] != "A":  # a Reply leaves the process ID out
            pass
        body = received[1]
        return body[4:] == b"news\0mine\0" if CONTROL else body[:4] == client.key[:4]

    same(is_own(server), is_own(site.proxy(server)), "the client knows its own notification")


main(case)
