"""A flush whose trigger may send a notice reads its replies before it commits. If they never reach the node, the server must free its keys by itself.

Control: the link holds nothing back.
"""

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE t (k text PRIMARY KEY)",
        "CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE '%', NEW.k; RETURN NEW; END$$",
        "CREATE TRIGGER tell AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION tell()",
    )
    relay = site.relay(server)
    node = site.proxy(relay)
    client, keys = node.wire(timeout=60), iter(range(10**6))
    assert until(lambda: not client.must(f"INSERT INTO t VALUES ('{next(keys)}')") and any(row[3] == "t" for row in node.console("SHOW SHAPES")), 60)

    def inspect(direction, data):
        if direction == "down" and b"held" in data and not CONTROL:
            relay.down.clear()
        return True

    relay.inspect = inspect
    client.send(Query("INSERT INTO t VALUES ('held')"))
    assert until(lambda: CONTROL or not relay.down.is_set(), 60)
    direct = server.wire(timeout=60).query("INSERT INTO t VALUES ('held')")
    relay.inspect = lambda *_: True
    relay.down.set()
    proxied = client.read()
    expect(direct.ok != proxied.ok and direct.end == "I", f"a direct insert of the key got {direct}, and the node's {proxied}")
    return proxied


main(case)
