"""A table's only key is a bigint that its trigger draws from a sequence. The same trigger also does
NEW.updated_at := NEW.created_at (clock_timestamp() does too, and so does a UUID). 100 plain inserts come during a PAUSE of 2 s. After RESUME they no
longer merge: each gets a commit of its own, one after the other, and the last is answered about a second late. Under a steady load, later rows queue behind them:
at 250 rows/s, rows still waited 0.3 to 0.9 s for 4 s after the pause (3 ms before). All rows of the table are one series.
Control: the trigger sets only the ID.
"""

import time

from rig import CONTROL, Query, expect, main

ROWS = 100


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE SEQUENCE ids",
        "CREATE TABLE event (id bigint PRIMARY KEY, v int, created_at timestamptz DEFAULT now(), updated_at timestamptz)",
        f"""CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS
               $$BEGIN NEW.id := nextval('ids'); {"" if CONTROL else "NEW.updated_at := NEW.created_at;"} RETURN NEW; END$$""",
        "CREATE TRIGGER fill BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION fill()",
    )
    node = site.proxy(server)
    clients = [node.wire() for _ in range(ROWS)]
    for client in clients[:3]:
        client.must("INSERT INTO event (v) VALUES (0)")
    node.console("PAUSE")
    for client in clients:
        client.send(Query("INSERT INTO event (v) VALUES (1)"))
        time.sleep(0.02)  # the load's own pace
    node.console("RESUME")
    began = time.monotonic()
    assert all(client.read().ok for client in clients)
    took, commits = time.monotonic() - began, int(server.value("SELECT count(DISTINCT xmin::text) FROM event WHERE v = 1"))
    counts = f"{ROWS} rows that had waited together took {commits} commits and {took:.2f} s"
    expect(commits < ROWS / 2, counts)
    return counts


main(case)
