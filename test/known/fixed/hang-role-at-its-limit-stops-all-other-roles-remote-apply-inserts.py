"""All clients commit at remote_apply. One role's inserts wait at its max-role-backends, and another role's is still stored.

Control: their level is on.
"""

from rig import CONTROL, Query, main, same

INSERT, LEVEL = "INSERT INTO events VALUES (1)", {"synchronous_commit": "on" if CONTROL else "remote_apply"}


def case(site):
    pg = site.postgres(fsync="off")
    pg.sql("CREATE TABLE events (n int); CREATE ROLE busy LOGIN; CREATE ROLE other LOGIN; GRANT ALL ON events TO busy, other")
    node = site.proxy(pg, "--max-backends", 24, "--max-role-backends", 2, "--park-timeout", "5s")
    bystanders = [endpoint.wire(user="other", **LEVEL) for endpoint in (pg, node)]
    crowd = [node.wire(user="busy", work_mem=1000 + i, **LEVEL) for i in range(24)]
    for client in bystanders + crowd * 2:
        client.must(INSERT)
    for client in crowd[:2]:
        client.must("BEGIN; SELECT FROM events")
    for client in crowd[2:]:
        client.send(Query(INSERT))
    assert crowd[-1].read(timeout=0.5).end == "silent"
    same(*[client.query(INSERT).gist for client in bystanders], "another role's insert")


main(case)
