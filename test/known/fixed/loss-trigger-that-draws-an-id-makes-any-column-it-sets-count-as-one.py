"""A table has a UUID that its trigger makes, and UNIQUE (device, timestamptz(3)). The trigger also lowers
the device's name. Readings that come 20 ms apart during a PAUSE keep no distance, and about a quarter are dropped by DO NOTHING. Directly none is.
Control: the UUID comes from a default.
"""

import time

from rig import CONTROL, Query, expect, main

ROWS = 40


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE reading (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), device text, at timestamptz(3) DEFAULT now(), UNIQUE (device, at))",
        f"""CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS
               $$BEGIN {"" if CONTROL else "NEW.id := gen_random_uuid();"} NEW.device := lower(NEW.device); RETURN NEW; END$$""",
        "CREATE TRIGGER fill BEFORE INSERT ON reading FOR EACH ROW EXECUTE FUNCTION fill()",
    )
    node, insert = site.proxy(server), "INSERT INTO reading (device) VALUES ('{}') ON CONFLICT DO NOTHING".format
    pairs = [{"direct": server.wire(), "proxied": node.wire()} for _ in range(ROWS)]
    for i, pair in enumerate(pairs):
        pair["proxied"].must(insert(i))
    node.console("PAUSE")
    for n, pair in enumerate(pairs, 1):
        for device, client in pair.items():
            client.send(Query(insert(device)))
        node.await_writes(ROWS + n)
        time.sleep(0.02)  # the device's own pace
    node.console("RESUME")
    direct, proxied = (sum(pair[device].read().tags != ["INSERT 0 1"] for pair in pairs) for device in pairs[0])
    counts = f"of {ROWS} readings, {direct} were dropped directly and {proxied} through the node"
    expect(proxied <= 2 * direct + 5, counts)
    return counts


main(case)
