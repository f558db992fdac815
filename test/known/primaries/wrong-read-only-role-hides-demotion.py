"""If the proxy's own role is read-only, a node misses a switchover: it stays ready, and clients get stale reads and 25006.

Control: the proxy's role has no default of its own.
"""

from rig import CONTROL, HOST, expect, main, until


def case(site):
    old = site.postgres()
    old.sql("CREATE ROLE carpool LOGIN", "CREATE TABLE event (origin text)")
    if not CONTROL:
        old.sql("ALTER ROLE carpool SET default_transaction_read_only = on")
    new = old.backup(standby=True).start()
    node = site.proxy(f"postgres://carpool@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable")
    client = node.wire()
    client.must("INSERT INTO event VALUES ('before')")
    client.must("SELECT * FROM event")

    old.sql("ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()")
    if not until(lambda: old.value("SHOW default_transaction_read_only") == "on" and new.sql("SELECT FROM event")):
        raise RuntimeError("the switchover could not be prepared")
    new.promote()
    new.sql("INSERT INTO event VALUES ('after')")

    current = until(lambda: client.query("SELECT FROM event WHERE origin = 'after'").rows, 15, step=0.2)
    reply = client.query("INSERT INTO event VALUES ('proxied')")
    expect(current, f"after 15 s reads are stale, /readyz gives {node.get('/readyz')[0]}, and an insert gets {reply}")
    expect(reply.ok, f"an insert got {reply}")


main(case)
