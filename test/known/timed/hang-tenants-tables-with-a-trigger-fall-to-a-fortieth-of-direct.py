"""Each of 1,000 tenants has a table with a trigger that only lowers a name, and 48 clients insert at random. The inserts merge, and stay at about
300 rows/s where direct clients get 12,000, the same node with no-merge 1,800, and the same tables without the trigger 11,000. There is no DDL and no fault.

Control: the tables have no trigger.
Found by a model filling the node's bounds.
"""

import random
import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

TENANTS = 1000


def rate(to, seconds):
    crowd = [to.wire() for _ in range(48)]
    began, rows = time.monotonic(), 0
    while time.monotonic() < began + seconds:
        for client in crowd:
            client.send(Parse(f"INSERT INTO tenant_{random.randrange(TENANTS)}.users VALUES ($1)"), Bind("Ann"), Execute(), SYNC)
        expect(all(client.read().ok for client in crowd), "an insert has failed")
        rows += len(crowd)
    took = time.monotonic() - began
    for client in crowd:
        client.close()
    return rows / took


def case(site):
    server = site.postgres(autovacuum="off", max_connections=100, fsync="off")
    server.sql("CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.name := lower(NEW.name); RETURN NEW; END$$")
    trigger = "" if CONTROL else "CREATE TRIGGER tidy BEFORE INSERT ON tenant_{0}.users FOR EACH ROW EXECUTE FUNCTION tidy()"
    for first in range(0, TENANTS, 50):
        server.sql(";".join(f"CREATE SCHEMA tenant_{n}; CREATE TABLE tenant_{n}.users (name text); {trigger.format(n)}" for n in range(first, first + 50)))
    direct = rate(server, 5)  # with cold backends
    node = site.proxy(server)
    rate(node, 20)  # so that all forms are studied
    proxied = rate(node, 10)
    merged = node.count('pgcarpool_inserts_total{outcome="merged"')
    told = f"{proxied:.0f} rows/s through a warm node, and {direct:.0f} directly; {merged:.0f} rows were merged"
    expect(proxied > direct / 8, told)
    return told


main(case)
