"""Hasura's console gives each table with updated_at the trigger below, which returns a copy of NEW. After a pause, every upsert by ID into such a table,
and every update that compares any other column with now(), gets 40001. No key has a time, and no condition has updated_at. The same goes for a trigger
that returns jsonb_populate_record(NEW, ..), and for an AFTER trigger that returns "rec", which is NEW or OLD, on a table with timestamp(3) as Prisma's.

Control: there is no pause.
Found by a model testing the judge of late times.
"""

import time

from rig import CONTROL, Query, expect, main

SETUP = [
    "CREATE TABLE jobs (id int PRIMARY KEY, state text, run_at timestamptz DEFAULT now(), updated_at timestamptz DEFAULT now())",
    """CREATE FUNCTION set_current_timestamp_updated_at() RETURNS trigger LANGUAGE plpgsql AS $$
    DECLARE _new record; BEGIN _new := NEW; _new."updated_at" = NOW(); RETURN _new; END$$""",
    "CREATE TRIGGER set_updated_at BEFORE UPDATE ON jobs FOR EACH ROW EXECUTE PROCEDURE set_current_timestamp_updated_at()",
    "CREATE TABLE users (id int PRIMARY KEY, name text, updated timestamp(3) DEFAULT now())",
    """CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE rec record; BEGIN
    IF TG_OP = 'DELETE' THEN rec := OLD; ELSE rec := NEW; END IF; PERFORM pg_notify('users', rec.id::text); RETURN rec; END$$""",
    "CREATE TRIGGER announce AFTER INSERT OR UPDATE OR DELETE ON users FOR EACH ROW EXECUTE FUNCTION announce()",
    "CREATE TABLE notes (id int PRIMARY KEY, body text, updated timestamp(3))",
    "CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RETURN jsonb_populate_record(NEW, jsonb_build_object('updated', now())); END$$",
    "CREATE TRIGGER stamp BEFORE INSERT OR UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION stamp()",
]
WRITES = [
    "INSERT INTO jobs (id, state) VALUES (1, 'new') ON CONFLICT (id) DO UPDATE SET state = excluded.state",
    "INSERT INTO jobs (id, state) VALUES (2, 'new') ON CONFLICT DO NOTHING",
    "WITH m AS (INSERT INTO jobs (id, state) VALUES (3, 'new') ON CONFLICT ON CONSTRAINT jobs_pkey DO UPDATE SET state = excluded.state RETURNING *) SELECT count(*) FROM m",
    "UPDATE jobs SET state = 'running' WHERE id = (SELECT id FROM jobs WHERE state = 'new' AND run_at <= now() LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id",
    "INSERT INTO users (id, name) VALUES (1, 'a') ON CONFLICT (id) DO UPDATE SET name = excluded.name",
    "INSERT INTO notes (id, body) VALUES (1, 'a') ON CONFLICT (id) DO UPDATE SET body = excluded.body",
]


def case(site):
    server = site.postgres()
    server.sql(*SETUP)
    node = site.proxy(server)
    clients = [node.wire() for _ in WRITES]
    for client, sql in zip(clients, WRITES):
        client.insist(Query(sql))
    if CONTROL:
        return
    node.console("PAUSE")
    for client, sql in zip(clients, WRITES):
        client.send(Query(sql))
    time.sleep(0.5)
    node.console("RESUME")
    refused = [(sql, reply.code) for client, sql in zip(clients, WRITES) if not (reply := client.read()).ok]
    expect(not refused, f"{len(refused)} of {len(WRITES)} refused: {refused}")


main(case)
