"""Each tenant's schema has its own copy of one trigger function, as schema-per-tenant migrations make it. Whenever ONE tenant's copy is made,
replaced or dropped, the plans of ALL tenants go stale, though none of them can reach that copy. Each then rolls a flush back, is studied and proved
again, and the flush backends are closed. So a sign-up stalls everybody, and a migration that is rolled out tenant by tenant costs n * n studies.
With pgbench, 60 tenants at 1,500 rows a second and ten replaced functions a second, the node did 110 to 180 rows a second, and the mean wait rose
from 3 ms to 4 s within 6 s. Direct clients kept 1,500 and 1 ms.

Control: the same sign-ups, but the new tenants' function has another name.
Found by a model testing tenants and bad rows.
"""

import time

from rig import CONTROL, Query, expect, main

TENANTS, SECONDS, SIGN_UP_EVERY = 50, 6, 0.5


def tenant(n, function="touch"):
    return f"""CREATE SCHEMA s{n}; CREATE TABLE s{n}.orders (id bigserial PRIMARY KEY, n int, at timestamptz);
      CREATE FUNCTION s{n}.{function}() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.at := clock_timestamp(); RETURN NEW; END$$;
      CREATE TRIGGER touch BEFORE INSERT ON s{n}.orders FOR EACH ROW EXECUTE FUNCTION s{n}.{function}()"""


def case(site):
    server = site.postgres(fsync="off", autovacuum="off")
    server.sql(*map(tenant, range(TENANTS)))
    node, admin = site.proxy(server), server.wire()
    clients = [node.wire() for _ in range(TENANTS)]

    def play(seconds, every):
        """Returns the rows, the studies, the sign-ups and the longest round."""
        studies, rows, signed, longest, began = node.count("pgcarpool_studies_total"), 0, 0, 0, time.monotonic()
        while (now := time.monotonic()) < began + seconds:
            if every and now >= began + signed * every:
                admin.must(tenant(TENANTS + signed, "stamp" if CONTROL else "touch"))
                signed += 1
            sent = time.monotonic()
            for n, client in enumerate(clients):
                client.send(Query(f"INSERT INTO s{n}.orders (n) VALUES (1) RETURNING id"))
            assert False not in [client.read().ok for client in clients]
            rows, longest = rows + TENANTS, max(longest, time.monotonic() - sent)
        return rows, int(node.count("pgcarpool_studies_total") - studies), signed, longest

    play(5, 0)
    usual = play(SECONDS, 0)[0]
    rows, studies, signed, longest = play(SECONDS, SIGN_UP_EVERY)
    note = f"{signed} sign-ups cost the {TENANTS} old tenants {studies} studies; they stored {rows} rows in {SECONDS} s, against {usual} before, and waited up to {longest:.2f} s"
    expect(studies < signed * TENANTS / 5, note)
    return note


main(case)
