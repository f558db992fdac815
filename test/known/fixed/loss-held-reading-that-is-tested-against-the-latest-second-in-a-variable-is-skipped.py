"""A function stores at most one reading a second: it reads the latest time into a variable, and inserts if that is below date_trunc('second', now()).
Of two calls that are sent 1.6 s apart in a pause, one is confirmed and stores nothing.

Control: there is no pause.
Found by a model testing the judge of late times.
"""

import time

from rig import CONTROL, Query, expect, main

SETUP = [
    "CREATE TABLE reading (k int, v int, at timestamptz); CREATE TABLE sensor (k int PRIMARY KEY); INSERT INTO sensor VALUES (1)",
    """CREATE FUNCTION note(n int, x int) RETURNS void LANGUAGE plpgsql AS $$DECLARE latest timestamptz; BEGIN
    PERFORM FROM sensor WHERE k = n FOR UPDATE;
    SELECT max(at) INTO latest FROM reading WHERE k = n;
    IF latest IS NULL OR latest < date_trunc('second', now()) THEN INSERT INTO reading VALUES (n, x, date_trunc('second', now())); END IF; END$$""",
]
WRITES = [("SELECT note(1, @)", "SELECT v FROM reading")]


def case(site):
    server = site.postgres()
    server.sql(*SETUP)
    node = site.proxy(server)
    for sql, _ in WRITES:
        node.wire().insist(Query(sql.replace("@", "0")))
    early, late = [node.wire() for _ in WRITES], [node.wire() for _ in WRITES]
    time.sleep(1.6)
    if not CONTROL:
        node.console("PAUSE")
    for client, (sql, _) in zip(early, WRITES):
        client.send(Query(sql.replace("@", "1")))
    time.sleep(1.6)
    for client, (sql, _) in zip(late, WRITES):
        client.send(Query(sql.replace("@", "2")))
    if not CONTROL:
        time.sleep(1.05 - time.time() % 1)  # so that all run within one second
        node.console("RESUME")
    lost = []
    for one, two, (sql, read) in zip(early, late, WRITES):
        confirmed = {value for value, client in (("1", one), ("2", two)) if client.read().ok}
        if confirmed - {row[0] for row in server.sql(read)}:
            lost.append(sql)
    expect(not lost, f"confirmed, and lost in silence: {lost}")


main(case)
