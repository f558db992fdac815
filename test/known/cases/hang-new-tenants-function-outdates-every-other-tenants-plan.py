"""Each tenant's schema has its own copy of one trigger function, as schema-per-tenant migrations make it. Whenever ONE tenant's copy is made,
replaced or dropped, the plans of ALL tenants go stale, though none of them can reach that copy. Each then rolls a flush back, is studied and proved
again, and the flush backends are closed. So a sign-up stalls everybody, and a migration that is rolled out tenant by tenant costs n * n studies.
With pgbench, 60 tenants at 1,500 rows a second and ten replaced functions a second, the node did 110 to 180 rows a second, and the mean wait rose
from 3 ms to 4 s within 6 s. Direct clients kept 1,500 and 1 ms.

Who meets it: a schema for each tenant, with any trigger, default or check that calls the tenant's own function, at each sign-up and each migration.

Control: the same sign-ups, but the new tenants' function has another name. No plan goes stale, and six to ten times as many rows are stored. That is
still an eighth of the usual rate, probably since any new function makes each backend drop its plans; so the verdict counts studies.

Cause: Names.Digest (internal/merge/catalog/digest.go) watches pg_proc by bare name, in every schema, for each function that is not built in,
also for one that a trigger or a stored expression reaches by its OID and no statement spells. So each table's check holds the xmin of all n copies
(which also makes each check cost n). When it fails, Backend.vouchForCode (flush/code.go) takes the table's own code for replaced, and loses the backend.

Fix to consider: watch a stored call by its OID, and a spelled one by its name within its schema or the scope's path. Only a pathless plan needs
all schemas, and that has NoNamesakes.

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
