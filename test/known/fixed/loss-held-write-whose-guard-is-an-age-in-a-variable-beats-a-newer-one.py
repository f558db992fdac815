"""A function reads a row's age into a variable, and stores its value and now() only if that is positive. Held in a pause, it is not refused,
and overwrites a write that was sent and confirmed 1.2 s after it.

Control: there is no pause.
Found by a model testing merged writes and the judge of late times.
"""

import time

from rig import CONTROL, Query, expect, main, until

SETUP = [
    "CREATE TABLE state (k int PRIMARY KEY, v int, at timestamptz); INSERT INTO state SELECT k, 0, now() FROM generate_series(1, 3) k",
    "CREATE FUNCTION by_age(x int) RETURNS void LANGUAGE plpgsql AS $$DECLARE p interval; BEGIN SELECT now() - at INTO p FROM state WHERE k = 1 FOR UPDATE; IF p > interval '0' THEN UPDATE state SET v = x, at = now() WHERE k = 1; END IF; END$$",
    "CREATE FUNCTION by_seconds(x int) RETURNS void LANGUAGE plpgsql AS $$DECLARE p numeric; BEGIN SELECT extract(epoch FROM now() - at) INTO p FROM state WHERE k = 2 FOR UPDATE; IF p > 0 THEN UPDATE state SET v = x, at = now() WHERE k = 2; END IF; END$$",
    "CREATE FUNCTION by_stand_in(x int) RETURNS void LANGUAGE plpgsql AS $$DECLARE p timestamptz; BEGIN SELECT coalesce(at, now() - interval '1 day') INTO p FROM state WHERE k = 3 FOR UPDATE; IF p < now() THEN UPDATE state SET v = x, at = now() WHERE k = 3; END IF; END$$",
]
WRITES = [
    ("SELECT by_age(@)", "SELECT v FROM state WHERE k = 1"),
    ("SELECT by_seconds(@)", "SELECT v FROM state WHERE k = 2"),
    ("SELECT by_stand_in(@)", "SELECT v FROM state WHERE k = 3"),
]


def case(site):
    server = site.postgres()
    server.sql(*SETUP)
    node = site.proxy(server)
    for sql, _ in WRITES:
        until(lambda sql=sql: node.wire().query(sql.replace("@", "0")).ok)
    early = [node.wire() for _ in WRITES]
    time.sleep(1.1)
    if not CONTROL:
        node.console("PAUSE")
    for client, (sql, _) in zip(early, WRITES):
        client.send(Query(sql.replace("@", "1")))
    time.sleep(1.2)
    for sql, _ in WRITES:
        server.sql(sql.replace("@", "2"))  # as through another node
    if not CONTROL:
        node.console("RESUME")
    [client.read() for client in early]
    lost = [sql for sql, read in WRITES if server.value(read) != "2"]
    expect(not lost, f"confirmed, and lost in silence: {lost}")


main(case)
