"""A crowd reads a view whose plan holds a constant that no look covers: here to_tsvector('site', 'cats'), whose configuration then changes. One client sends
DISCARD PLANS, or DISCARD ALL and prepares again. Directly it then gets the new answer. Its merged reads still give the old one, and with convoy-timeout = 0
so do the copies that it borrows.

Control: the call stands in the client's own text, so no plan is shared.
Found by a model trying suspected losses.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

SCHEMA = """DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TEXT SEARCH CONFIGURATION site (COPY = simple);
CREATE VIEW words AS SELECT to_tsvector('site', 'cats')"""
PREPARE = Parse("SELECT to_tsvector('site', 'cats')" if CONTROL else "SELECT * FROM words", "s"), SYNC


def answers(server, endpoint, discard):
    def read():
        for client in clients:
            client.send(Bind(statement="s"), Execute(), SYNC)
        return [client.read().rows for client in clients][-1][0][0]

    server.sql(SCHEMA)
    clients = [endpoint.wire() for _ in range(64)]
    for client in clients:
        assert client.send(*PREPARE).read().ok
    end = time.monotonic() + 2
    while time.monotonic() < end:
        read()
    server.sql("ALTER TEXT SEARCH CONFIGURATION site ALTER MAPPING FOR asciiword WITH english_stem")
    clients[-1].must(discard)
    if discard == "DISCARD ALL":
        assert clients[-1].send(*PREPARE).read().ok
    seen = {read() for _ in range(30)}
    for client in clients:
        client.close()
    return seen


def case(site):
    server = site.postgres(fsync="off", autovacuum="off")
    node = site.proxy(server)
    for discard in "DISCARD PLANS", "DISCARD ALL":
        same(answers(server, server, discard), answers(server, node, discard), f"answers after {discard}")


main(case)
