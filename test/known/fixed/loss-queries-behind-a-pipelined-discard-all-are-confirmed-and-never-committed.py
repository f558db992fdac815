"""On PostgreSQL 18, simple queries behind a pipelined DISCARD ALL joined one open transaction, and were confirmed but never committed.

Control: a Sync follows the DISCARD ALL.
Found by a model trying suspected losses.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, Query, Skip, main, same


def stored(server, endpoint):
    server.sql("TRUNCATE notes")
    client = endpoint.wire()
    client.send(Parse("DISCARD ALL"), Bind(), Execute())
    if CONTROL:
        client.send(SYNC).read()
    replies = [client.send(Query(f"INSERT INTO notes VALUES ('note {n}')")).read() for n in range(3)]
    assert all(reply.ok and reply.tags[-1] == "INSERT 0 1" for reply in replies), replies
    client.close()
    time.sleep(0.5)
    return server.value("SELECT count(*) FROM notes")


def case(site):
    if site.version < 18:
        raise Skip("a Query ends a pipeline's transaction before 18")
    server = site.postgres(fsync="off")
    server.sql("CREATE TABLE notes (body text)")
    same(stored(server, server), stored(server, site.proxy(server)), "of 3 confirmed rows, those that are stored")


main(case)
