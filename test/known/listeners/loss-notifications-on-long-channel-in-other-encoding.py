"""A WIN1251 client listens on a channel of 32 or more Cyrillic letters, and gets none of its notifications, nor an error.

Control: the name has 31 letters.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    channel = "я" * (31 if CONTROL else 32)

    def play(endpoint):
        client = endpoint.wire(client_encoding="WIN1251")
        client.must(f"LISTEN {channel}".encode("cp1251"))
        server.sql(f"NOTIFY {channel}, 'order 1'")
        return [payload for _, payload in client.read(upto="A", timeout=3).notifications]

    same(play(server), play(node), "payloads")


main(case)
