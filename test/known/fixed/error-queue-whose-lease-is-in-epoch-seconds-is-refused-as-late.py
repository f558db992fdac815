"""Ordinary job queues get 40001 "its time would decide a conflict" after a PAUSE of 0.2 s. 0.4.0 serves each, so this is a regression.
 - a lease of 30 or 90 s whose times are epoch seconds: SET visible = extract(epoch FROM now()) + 30 WHERE visible <= extract(epoch FROM now());
   With no fault, 30 such workers on 6 backends had 207 of 300 claims refused; on the release none;
 - a lease whose span is negative and added, locked_at < now() + $1 with '-00:30:00', as Hangfire.PostgreSql spells it (from memory);
 - a worker that deletes a due job and inserts its successor;
 - an enqueue with ON CONFLICT (dedupe_key) DO NOTHING, where only ANOTHER key, the primary one, has an ID that is made from the clock.

Control: the leases are in timestamptz with a subtracted span, the successor goes to another table, and the ID is a serial.
Found by a model testing the fixes for late times.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

SCHEMA = f"""
CREATE TABLE jobs (id serial PRIMARY KEY, name text, visible bigint DEFAULT 0, reserved bigint, run_at timestamptz DEFAULT now(), locked_at timestamptz);
INSERT INTO jobs (name) SELECT generate_series(1, 20);
CREATE TABLE later (LIKE jobs INCLUDING ALL);
CREATE SEQUENCE ids;
CREATE FUNCTION next_id() RETURNS bigint LANGUAGE plpgsql AS $$BEGIN
  RETURN (floor(extract(epoch FROM clock_timestamp()) * 1000)::bigint - 1314220021721) << 20 | nextval('ids') % 1024; END$$;
CREATE TABLE tasks (id bigint PRIMARY KEY DEFAULT {"nextval('ids')" if CONTROL else "next_id()"}, dedupe_key text UNIQUE)"""
NEXT, EPOCH = "id = (SELECT id FROM jobs WHERE {} ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)".format, "extract(epoch FROM now())"
LEASE = "UPDATE jobs SET locked_at = now() WHERE " + NEXT("locked_at IS NULL OR locked_at < now() - interval '30 min'")
WORK = {
    "visible in 30 s": [LEASE if CONTROL else f"UPDATE jobs SET visible = {EPOCH} + 30 WHERE " + NEXT(f"visible <= {EPOCH}")],
    "reserved 90 s ago": [LEASE if CONTROL else f"UPDATE jobs SET reserved = {EPOCH} WHERE " + NEXT(f"reserved IS NULL OR reserved <= {EPOCH} - 90")],
    "negative span": [LEASE]
    if CONTROL
    else ["UPDATE jobs SET locked_at = now() WHERE " + NEXT("locked_at IS NULL OR locked_at < now() + $1::interval"), "-00:30:00"],
    "successor": [
        f"WITH done AS (DELETE FROM jobs WHERE {NEXT('run_at <= now()')} RETURNING name) INSERT INTO {'later' if CONTROL else 'jobs'} (name) SELECT name FROM done"
    ],
    "enqueue": ["INSERT INTO tasks (dedupe_key) VALUES ($1) ON CONFLICT (dedupe_key) DO NOTHING", "mail-1"],
}


def case(site):
    server = site.postgres(fsync="off")
    server.sql(SCHEMA)
    node = site.proxy(server)
    clients = {name: node.wire() for name in WORK}
    node.console("PAUSE")
    for name, (sql, *values) in WORK.items():
        clients[name].send(Parse(sql), Bind(*values), Execute(), SYNC)
    time.sleep(0.2)
    node.console("RESUME")
    refused = {name: reply.code for name, client in clients.items() if not (reply := client.read()).ok}
    expect(not refused, f"refused behind a pause of 0.2 s: {refused}")


main(case)
