"""A listening client changes client_encoding and notifies in one query, and gets the payload in the old encoding.

Control: the client logs in with the encoding that it sets.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    node = site.proxy(server)

    def play(endpoint):
        client = endpoint.wire(client_encoding="LATIN1" if CONTROL else "UTF8")
        client.must("LISTEN orders")
        reply = client.query("SET client_encoding = 'LATIN1'; SELECT pg_notify('orders', 'caf' || chr(233))")
        got = reply.notifications or client.read(upto="A", timeout=5).notifications
        return [payload.encode(errors="surrogateescape") for _, payload in got]

    direct = play(server)
    if direct != ["café".encode("latin1")]:
        raise RuntimeError(f"a direct client got {direct}")
    same(direct, play(node), "payloads")


main(case)
