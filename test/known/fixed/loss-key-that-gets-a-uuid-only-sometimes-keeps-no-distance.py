"""A key with NULLS NOT DISTINCT has a device, whole seconds, and a UUID that a trigger gives only to other devices' rows.
Three inserts come 2.3 s apart during a PAUSE, with ON CONFLICT DO NOTHING. Directly all rows are stored. Through the node some were dropped.

Control: the trigger assigns nothing.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

COLUMNS = "device int, tag uuid, at timestamptz(0) DEFAULT now(), UNIQUE NULLS NOT DISTINCT (device, tag, at)"
BODY = "" if CONTROL else "IF NEW.device > 100 THEN NEW.tag := gen_random_uuid(); END IF;"
INSERT = "INSERT INTO {} (device) VALUES ($1) ON CONFLICT DO NOTHING"


def case(site):
    server = site.postgres(fsync="off")
    server.sql(
        f"CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {BODY} RETURN NEW; END$$",
        *(f"CREATE TABLE {t} ({COLUMNS}); CREATE TRIGGER fill BEFORE INSERT ON {t} FOR EACH ROW EXECUTE FUNCTION fill()" for t in ("direct", "proxied")),
    )
    node = site.proxy(server)
    clients, direct = [node.wire() for _ in range(3)], []
    node.console("PAUSE")
    for n, client in enumerate(clients):
        time.sleep(2.3 if n else 0)  # the device's own pace
        client.send(Parse(INSERT.format("proxied")), Bind(1), Execute(), SYNC)
        direct.append(server.wire().execute(INSERT.format("direct"), 1).tags)
        node.await_writes(n + 1)
    node.console("RESUME")
    same(direct, [client.read().tags for client in clients], "counts")


main(case)
