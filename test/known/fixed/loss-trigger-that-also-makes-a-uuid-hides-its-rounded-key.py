"""A trigger sets a row's UUID, and also the whole seconds under UNIQUE (device, at).
Three rows come 2.3 s apart during a PAUSE, with ON CONFLICT DO NOTHING. Directly all are stored. Through the node two got INSERT 0 0.
The node cannot set that clock back, so it may refuse a row, which must then be stored once when it is sent again.

Control: the UUID is the column's default.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

COLUMNS = f"id uuid PRIMARY KEY {'DEFAULT gen_random_uuid()' if CONTROL else ''}, device int, at bigint, UNIQUE (device, at)"
BODY = ("" if CONTROL else "NEW.id := gen_random_uuid(); ") + "NEW.at := extract(epoch FROM clock_timestamp());"
ROW, VALUES = "(device) VALUES ($1)", [1]
INSERT = f"INSERT INTO {{}} {ROW} ON CONFLICT DO NOTHING"


def case(site):
    server = site.postgres(fsync="off")
    server.sql(
        f"CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {BODY} RETURN NEW; END$$",
        *(f"CREATE TABLE {t} ({COLUMNS}); CREATE TRIGGER fill BEFORE INSERT ON {t} FOR EACH ROW EXECUTE FUNCTION fill()" for t in ("direct", "proxied")),
    )
    node = site.proxy(server, "--max-hold", "1s")
    clients, direct = [node.wire() for _ in range(3)], []
    node.console("PAUSE")
    for n, client in enumerate(clients):
        time.sleep(2.3 if n else 0)  # the device's own pace
        client.send(Parse(INSERT.format("proxied")), Bind(*VALUES), Execute(), SYNC)
        direct.append(server.wire().execute(INSERT.format("direct"), *VALUES).tags)
        node.await_writes(n + 1)
    node.console("RESUME")
    replies = [client.read() for client in clients]
    for n, client in enumerate(clients):
        if replies[n].code == "40001":
            time.sleep(1.1)  # the device's own pace
            replies[n] = client.send(Parse(INSERT.format("proxied")), Bind(*VALUES), Execute(), SYNC).read()
    same(direct, [reply.tags for reply in replies], "counts")
    same(*(server.value(f"SELECT count(*) FROM {t}") for t in ("direct", "proxied")), "rows")


main(case)
