"""A plain INSERT, with no ON CONFLICT and no condition, gets 40001 "its time would decide a conflict" after a PAUSE of 0.2 s, or in a full pool with no fault.
It is enough that a unique key of the table holds a rounded time, or an ID that a function makes from the clock, and that the table's name comes up once more:
in RETURNING t.*, in a subquery that finds a parent, or in a SELECT behind it. A trigger with any EXCEPTION clause or a DO ALSO NOTIFY rule does the same.
None of these inserts can be skipped: a duplicate would get 23505. 0.4.0 serves them all, so this is a regression.

Control: the table is named once, and has no such trigger or rule.
Found by a model testing the fixes for late times.
"""

import threading
import time

from rig import CONTROL, Query, expect, main

SCHEMA = """
CREATE TABLE readings (device int, v int, at timestamp(0) DEFAULT now(), UNIQUE (device, at));
CREATE TABLE checked (LIKE readings INCLUDING ALL);
CREATE TABLE ruled (LIKE readings INCLUDING ALL);
CREATE SEQUENCE ids;
CREATE FUNCTION next_id() RETURNS bigint LANGUAGE plpgsql AS $$BEGIN
  RETURN (floor(extract(epoch FROM clock_timestamp()) * 1000)::bigint - 1314220021721) << 20 | nextval('ids') % 1024; END$$;
CREATE TABLE posts (id bigint PRIMARY KEY DEFAULT next_id(), slug text, parent bigint);
INSERT INTO posts (slug) VALUES ('root');
CREATE FUNCTION clean() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
  BEGIN NEW.v := 100 / NEW.v; EXCEPTION WHEN division_by_zero THEN NEW.v := 0; END; RETURN NEW; END$$"""
CODE = "CREATE TRIGGER clean BEFORE INSERT ON checked FOR EACH ROW EXECUTE FUNCTION clean(); CREATE RULE tell AS ON INSERT TO ruled DO ALSO NOTIFY news"
REPLY = "INSERT INTO posts (slug, parent) VALUES ('reply', 1) RETURNING " + ("*" if CONTROL else "posts.*")
INSERTS = {
    "RETURNING t.*": f"BEGIN; {REPLY}; COMMIT",
    "subquery": "INSERT INTO posts (slug, parent) VALUES ('reply', " + ("1)" if CONTROL else "(SELECT id FROM posts WHERE slug = 'root'))"),
    "read behind": "INSERT INTO readings VALUES (1, 1); SELECT count(*) FROM " + ("posts" if CONTROL else "readings"),
    "handler": "INSERT INTO checked VALUES (1, 1)",
    "rule": "INSERT INTO ruled VALUES (1, 1)",
}


def case(site):
    server = site.postgres(fsync="off")
    server.sql(SCHEMA, "SELECT" if CONTROL else CODE)
    node = site.proxy(server, "--max-backends", 6)
    clients = {name: node.wire() for name in INSERTS}
    node.console("PAUSE")
    for name, client in clients.items():
        client.send(Query(INSERTS[name]))
    time.sleep(0.2)
    node.console("RESUME")
    paused = {name: reply.code for name, client in clients.items() if not (reply := client.read()).ok}

    crowded = []

    def work(client):
        for _ in range(10):
            if not (reply := client.query(f"BEGIN; {REPLY}; SELECT pg_sleep(0.02); COMMIT")).ok:
                crowded.append(reply.code)
                client.query("ROLLBACK")

    threads = [threading.Thread(target=work, args=(node.wire(),)) for _ in range(30)]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    expect(
        not paused and not crowded,
        f"plain inserts refused behind a pause: {paused}; with no fault, 30 clients on 6 backends: {len(crowded)} of 300 {set(crowded)}",
    )


main(case)
