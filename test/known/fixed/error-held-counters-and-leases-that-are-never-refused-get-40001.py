"""An upsert which only adds to a counter, perhaps with its time, and a lease of a second or more cannot be lost by a late time.
Held by a PAUSE, these spellings get 40001: a conditional counter, a counter beside one that goes down, a stamp from DEFAULT or a variable,
a lease whose variables have %TYPE, and one with a multiple of a negative span.

Control: nothing is held.
Found by a model testing the judge of late writes.
"""

import time

from rig import CONTROL, Query, expect, main

UPSERT = "INSERT INTO hits (k, bad) VALUES (1, 1) ON CONFLICT (k, at) DO UPDATE SET n = hits.n + "
WRITES = {
    "a conditional counter": UPSERT + "CASE WHEN excluded.bad > 0 THEN 1 ELSE 0 END",
    "a counter that goes down": UPSERT + "1, bad = hits.bad - 1",
    "a stamp by DEFAULT": UPSERT + "1, seen = DEFAULT",
    "a stamp in a variable": "SELECT hit()",
    "a lease with %TYPE": "SELECT claim()",
    "a lease with a negative span": "UPDATE leases SET at = now() WHERE at < now() + 5 * interval '-1 min'",
}


def case(site):
    server = site.postgres(fsync="off")
    server.sql(f"""CREATE TABLE hits (k int, at timestamptz DEFAULT date_trunc('second', now()), n int DEFAULT 1, bad int, seen timestamptz DEFAULT now(), UNIQUE (k, at));
        CREATE TABLE leases (k int PRIMARY KEY, at timestamptz); INSERT INTO leases VALUES (1, '2000-01-01');
        CREATE FUNCTION hit() RETURNS void LANGUAGE plpgsql AS $$DECLARE t timestamptz := now(); BEGIN {UPSERT} 1, seen = t; END$$;
        CREATE FUNCTION claim() RETURNS void LANGUAGE plpgsql AS $$DECLARE cutoff leases.at%TYPE; t leases.at%TYPE;
          BEGIN t := now(); cutoff := t - interval '1 min'; UPDATE leases SET at = t WHERE at < cutoff; END$$""")
    node = site.proxy(server)
    clients = {name: node.wire() for name in WRITES}
    if not CONTROL:
        node.console("PAUSE")
    for name, client in clients.items():
        client.send(Query(f"BEGIN; {WRITES[name]}; COMMIT"))
    if not CONTROL:
        time.sleep(1.1)
        node.console("RESUME")
    refused = {name: reply.code for name, client in clients.items() if not (reply := client.read()).ok}
    expect(not refused, f"refused: {refused}")


main(case)
