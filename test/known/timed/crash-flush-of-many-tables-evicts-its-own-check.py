"""The inserts of 1,000 tables, each with an audit trigger, queue for one flush. That flush panicked before it had sent a row, and all its clients got 08007.

Control: 700 tenants, whose checks fit a backend.
Found by a model filling the node's bounds.
"""

import time

from rig import CONTROL, SYNC, Bind, Describe, Execute, Parse, expect, main

TENANTS, INT4 = 700 if CONTROL else 1000, 23


def case(site):
    server = site.postgres(autovacuum="off", max_connections=100)
    server.sql(
        "CREATE TABLE audit (tenant int) PARTITION BY HASH (tenant)",
        *(f"CREATE TABLE audit_{n} PARTITION OF audit FOR VALUES WITH (MODULUS 16, REMAINDER {n})" for n in range(16)),
        "CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO public.audit VALUES (NEW.tenant); RETURN NEW; END$$",
    )
    for first in range(0, TENANTS, 50):
        server.sql(
            ";".join(
                f"CREATE SCHEMA tenant_{n}; CREATE TABLE tenant_{n}.events (tenant int);"
                f"CREATE TRIGGER log BEFORE INSERT ON tenant_{n}.events FOR EACH ROW EXECUTE FUNCTION log()"
                for n in range(first, first + 50)
            )
        )
    link = site.relay(server)
    node = site.proxy(link)
    crowd = [node.wire() for _ in range(TENANTS)]
    for first in range(0, TENANTS, 4):  # as a driver prepares
        for n in range(first, first + 4):
            crowd[n].send(Parse(f"INSERT INTO tenant_{n}.events VALUES ($1) RETURNING tenant", "s", [INT4]), Describe("S", "s"), SYNC)
        expect(all(client.read().ok for client in crowd[first : first + 4]), "a Parse has failed")

    link.down.clear()
    for n, client in enumerate(crowd):
        client.send(Bind(n, statement="s"), Execute(), SYNC)
        time.sleep(0.1 if n < 16 else 0)
    time.sleep(1.4)
    link.down.set()

    failed = [reply for n, client in enumerate(crowd) if (reply := client.read(timeout=40)).rows != [(str(n),)]]
    stored, panics = server.value("SELECT count(*) FROM audit"), node.log().count("panic contained")
    expect(not failed and not panics, f"{len(failed)} of {TENANTS} inserts failed, {stored} are stored, and the node has logged {panics} panics: {failed[:1]}")
    return f"""{node.count('pgcarpool_inserts_total{outcome="merged"'):.0f} rows were merged"""


main(case)
