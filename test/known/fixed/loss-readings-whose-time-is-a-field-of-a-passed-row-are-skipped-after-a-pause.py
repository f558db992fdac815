"""Code gives now() to a field of a row, which then is inserted whole with ON CONFLICT DO NOTHING under a key in seconds. The node misses that if the row is
an argument, an OUT parameter, is passed on to a function, or is what a BEFORE trigger returns in place of NEW. Of two readings that are sent 1.2 s apart
in a pause, one is skipped with no error.

Control: there is no pause.
Found by a model testing merged writes and the judge of late times.
"""

import time

from rig import CONTROL, Query, expect, main, until

SETUP = [
    "CREATE TABLE reading (k int, v int, at timestamp(0), UNIQUE (k, at))",
    "CREATE FUNCTION put(r reading) RETURNS void LANGUAGE sql AS 'INSERT INTO reading SELECT r.* ON CONFLICT DO NOTHING'",
    "CREATE FUNCTION passes(n int) RETURNS void LANGUAGE plpgsql AS $$DECLARE x reading; BEGIN x.k := 1; x.v := n; x.at := now(); PERFORM put(x); END$$",
    "CREATE FUNCTION stamps(r reading) RETURNS void LANGUAGE plpgsql AS $$BEGIN r.at := now(); INSERT INTO reading VALUES (r.*) ON CONFLICT DO NOTHING; END$$",
    "CREATE FUNCTION makes(n int, OUT x reading) LANGUAGE plpgsql AS $$BEGIN x.k := 3; x.v := n; x.at := now(); END$$",
    "CREATE TABLE other (LIKE reading INCLUDING ALL)",
    "CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE x other; BEGIN x := NEW; x.at := now(); RETURN x; END$$",
    "CREATE TRIGGER stamp BEFORE INSERT ON other FOR EACH ROW EXECUTE FUNCTION stamp()",
]
WRITES = [
    ("SELECT passes(@)", "SELECT v FROM reading WHERE k = 1"),
    ("SELECT stamps((2, @, NULL))", "SELECT v FROM reading WHERE k = 2"),
    ("INSERT INTO reading SELECT * FROM makes(@) ON CONFLICT DO NOTHING", "SELECT v FROM reading WHERE k = 3"),
    ("INSERT INTO other VALUES (4, @) ON CONFLICT DO NOTHING", "SELECT v FROM other"),
]


def case(site):
    server = site.postgres()
    server.sql(*SETUP)
    node = site.proxy(server)
    for sql, _ in WRITES:
        until(lambda sql=sql: node.wire().query(sql.replace("@", "0")).ok)
    early, late = [node.wire() for _ in WRITES], [node.wire() for _ in WRITES]
    time.sleep(1.1)
    if not CONTROL:
        node.console("PAUSE")
    for client, (sql, _) in zip(early, WRITES):
        client.send(Query(sql.replace("@", "1")))
    time.sleep(1.2)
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
