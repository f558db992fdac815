"""A prepared statement with the plain text 'now' pins its client for good, if it was parsed under SET LOCAL search_path.

No time is involved: the column is text. While spare pins last, each such client keeps a backend, and none of its inserts merges.
The same happens with a table that is ON COMMIT DROP, and with 'today'::regclass or 'now()'::regprocedure.

Control: the text is 'soon'.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE SCHEMA tenant", "CREATE TABLE tenant.task (urgency text)")
    node = site.proxy(server)
    client = node.wire()
    client.must("BEGIN; SET LOCAL search_path = tenant")
    sql = f"INSERT INTO task VALUES ('{'soon' if CONTROL else 'now'}')"
    assert client.send(Parse(sql, "s"), Bind(statement="s"), Execute(), SYNC).read().ok
    client.must("COMMIT")
    client.must("SELECT count(*) FROM tenant.task")
    pins = node.console("SHOW PINS")
    expect(not pins, f"the client is pinned: {pins}")


main(case)
