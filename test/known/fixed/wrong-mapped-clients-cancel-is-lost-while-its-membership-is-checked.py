"""A client under role-map cancels a request while the node checks its membership. The cancel is dropped, and the statement then runs to its end and commits.

The check comes ahead of each request, and takes a round trip, or as long as the database stalls: just when drivers' timeouts cancel.
Here the link stalls for a second. Any other client gets 57014, and nothing is stored.

Control: no role-map.
Found by a model testing role-map under faults.
"""

import time

from rig import CONTROL, Query, expect, main


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE ROLE app LOGIN", "CREATE ROLE v1 LOGIN IN ROLE app", "CREATE TABLE t (v int)", "GRANT ALL ON t TO app")
    link = site.relay(server)
    node = site.proxy(link, *([] if CONTROL else ["--role-map", "v*=app"]))
    client = node.wire("v1")
    assert client.must("SELECT current_user") == [("v1" if CONTROL else "app",)]
    for opening in "", "BEGIN; SELECT 2":
        client.must(opening)
        link.down.clear()
        client.send(Query("INSERT INTO t SELECT 1 FROM pg_sleep(4)"))
        time.sleep(0.4)
        client.cancel()  # which returns once the node has taken it
        link.down.set()
        reply = client.read()
        expect(reply.code == "57014", f"after {opening!r} the cancelled insert gave {reply}")


main(case)
