"""A trigger sets a row's UUID, and also the whole seconds under UNIQUE (device, at).
Three rows come 2.3 s apart during a PAUSE, with ON CONFLICT DO NOTHING. Directly all are stored. Through the node two get INSERT 0 0.

Breaks P14, P26 and merging.md (under "anything else that the time can reach", rows keep their distance).
Cause: merge/plan/timedkey.go isID (71751159) takes EVERY changed column that is not temporal for an ID, if any trigger calls a random function.

Control: the UUID is the column's default.

"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

COLUMNS = f"id uuid PRIMARY KEY {'DEFAULT gen_random_uuid()' if CONTROL else ''}, device int, at bigint, UNIQUE (device, at)"
BODY = ("" if CONTROL else "NEW.id := gen_random_uuid(); ") + "NEW.at := extract(epoch FROM clock_timestamp());"
ROW, VALUES = "(device) VALUES ($1)", [1]


def case(site):
    server = site.postgres(fsync="off")
    server.sql(
        f"CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {BODY} RETURN NEW; END$$",
        *(f"CREATE TABLE {t} ({COLUMNS}); CREATE TRIGGER fill BEFORE INSERT ON {t} FOR EACH ROW EXECUTE FUNCTION fill()" for t in ("direct", "proxied")),
    )
    node = site.proxy(server)
    clients = {"direct": [server.wire() for _ in range(3)], "proxied": [node.wire() for _ in range(3)]}
    node.console("PAUSE")
    for n in range(3):
        time.sleep(2.3 if n else 0)  # the device's own pace
        for table, each in clients.items():
            each[n].send(Parse(f"INSERT INTO {table} {ROW} ON CONFLICT DO NOTHING"), Bind(*VALUES), Execute(), SYNC)
    node.console("RESUME")
    same(*([client.read().tags for client in each] for each in clients.values()), "counts")


main(case)
