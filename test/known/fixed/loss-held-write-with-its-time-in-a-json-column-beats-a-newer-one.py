"""A last-writer-wins update that keeps its time in a json or jsonb column is no longer refused after a pause. It overwrites a write that was
sent and confirmed 1.2 s after it. (By the same cause, a trigger that copies NEW.doc->>'at' to a key in seconds skips rows, which is the third write.)

Control: there is no pause.
Found by a model testing merged writes and the judge of late times.
"""

import time

from rig import CONTROL, Query, expect, main, until

SETUP = [
    "CREATE TABLE doc (k int PRIMARY KEY, b jsonb, j json)",
    'INSERT INTO doc SELECT k, \'{"at": "2020-01-01"}\', \'{"at": "2020-01-01"}\' FROM generate_series(1, 2) k',
    "CREATE TABLE reading (k int, v int, at timestamp(0), UNIQUE (k, at))",
    "CREATE TABLE inbox (doc jsonb)",
    "CREATE FUNCTION sample() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO reading VALUES (1, (NEW.doc->>'v')::int, (NEW.doc->>'at')::timestamp) ON CONFLICT DO NOTHING; RETURN NULL; END$$",
    "CREATE TRIGGER sample AFTER INSERT ON inbox FOR EACH ROW EXECUTE FUNCTION sample()",
]
WRITES = [
    ("UPDATE doc SET b = jsonb_build_object('v', @, 'at', now()) WHERE k = 1 AND (b->>'at')::timestamptz < now()", "SELECT b->>'v' FROM doc WHERE k = 1"),
    ("UPDATE doc SET j = json_build_object('v', @, 'at', now()) WHERE k = 2 AND (j->>'at')::timestamptz < now()", "SELECT j->>'v' FROM doc WHERE k = 2"),
    ("INSERT INTO inbox VALUES (jsonb_build_object('v', @, 'at', now()))", "SELECT (SELECT count(*) FROM inbox) - (SELECT count(*) FROM reading) + 2"),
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
    if not CONTROL:
        time.sleep(1.05 - time.time() % 1)  # so that all run within one second
    for sql, _ in WRITES:
        server.sql(sql.replace("@", "2"))  # as through another node
    if not CONTROL:
        node.console("RESUME")
    [client.read() for client in early]
    lost = [sql for sql, read in WRITES if server.value(read) != "2"]
    expect(not lost, f"confirmed, and lost in silence: {lost}")


main(case)
