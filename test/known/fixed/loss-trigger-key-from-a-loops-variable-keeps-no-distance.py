"""A trigger puts whole seconds in a key, by way of the variable of an integer FOR loop.
Three inserts come 2.3 s apart during a PAUSE, with ON CONFLICT DO NOTHING. Directly all rows are stored. Through the node some were dropped.
The node cannot set that clock back, so it may refuse a row, which must then be stored once when it is sent again.

Control: it assigns them at once.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

COLUMNS = "device int, at bigint, UNIQUE (device, at)"
SECONDS = "extract(epoch FROM clock_timestamp())::int"
BODY = f"NEW.at := {SECONDS};" if CONTROL else f"FOR s IN {SECONDS} .. {SECONDS} + 1 LOOP NEW.at := s; EXIT; END LOOP;"
INSERT = "INSERT INTO {} (device) VALUES ($1) ON CONFLICT DO NOTHING"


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
        client.send(Parse(INSERT.format("proxied")), Bind(1), Execute(), SYNC)
        direct.append(server.wire().execute(INSERT.format("direct"), 1).tags)
        node.await_writes(n + 1)
    node.console("RESUME")
    replies = [client.read() for client in clients]
    for n, client in enumerate(clients):
        if replies[n].code == "40001":
            time.sleep(1.1)  # the device's own pace
            replies[n] = client.send(Parse(INSERT.format("proxied")), Bind(1), Execute(), SYNC).read()
    same(direct, [reply.tags for reply in replies], "counts")
    same(*(server.value(f"SELECT count(*) FROM {t}") for t in ("direct", "proxied")), "rows")


main(case)
