"""A client runs BEGIN in a named portal, and executes that portal again once the transaction has failed; it gets 34000, where a direct client gets 25P02.

Control: the portal is a SELECT's.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same


def play(client):
    if CONTROL:
        client.must("BEGIN")
    client.send(Parse("SELECT 2" if CONTROL else "BEGIN"), Bind(portal="p"), Execute("p"), SYNC).read()
    client.query("SELECT 1 / 0")
    return client.send(Execute("p"), SYNC).read().code


def case(site):
    server = site.postgres()
    same(play(server.wire()), play(site.proxy(server).wire()))


main(case)
