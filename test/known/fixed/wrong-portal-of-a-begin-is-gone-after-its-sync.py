"""A client runs BEGIN in the unnamed portal, and describes that portal in its next request. It gets 34000. Directly the portal lasts.

Control: the portal has a name.
"""

from rig import CONTROL, SYNC, Bind, Describe, Execute, Parse, main, same


def case(site):
    server = site.postgres(autovacuum="off")

    def play(endpoint):
        client = endpoint.wire()
        portal = "p" if CONTROL else ""
        client.send(Parse("BEGIN"), Bind(portal=portal), Execute(portal), SYNC).read()
        return client.send(Describe("P", portal), SYNC).read().code

    same(play(server), play(site.proxy(server)))


main(case)
