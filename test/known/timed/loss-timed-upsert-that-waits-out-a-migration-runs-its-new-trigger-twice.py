"""Upserts that keep their time of arrival wait for a migration, however long it takes. It adds a trigger that logs by dblink, to a partition or to the second table of a unit.
Each row is logged once too often: it is stored once and logged twice, or it is logged and gets 40001, "the write was not run".

Control: the migration has committed before the writes are sent.
Found by a model testing the check ahead of a flush's rows.
"""

import time

from rig import CONTROL, HOST, SYNC, Bind, Execute, Parse, expect, main

UPSERT = "INSERT INTO {0} VALUES ($1, now()) ON CONFLICT (k) DO UPDATE SET at = excluded.at WHERE {0}.at < excluded.at"
WRITES = {"part": [UPSERT.format("parted")], "history": [UPSERT.format("state"), "INSERT INTO history VALUES ($1)"]}


def wave(crowd, statements, first, meanwhile=lambda: None):
    for n, client in enumerate(crowd):
        client.send(*[message for sql in statements for message in (Parse(sql), Bind(first + n), Execute())], SYNC)
    meanwhile()
    return [client.read().code for client in crowd]


def case(site):
    server = site.postgres(autovacuum="off", fsync="off")
    server.sql(f"""CREATE EXTENSION dblink; CREATE TABLE audit (k int); CREATE TABLE history (k int); CREATE TABLE state (k int PRIMARY KEY, at timestamptz);
        CREATE TABLE parted (k int PRIMARY KEY, at timestamptz) PARTITION BY RANGE (k); CREATE TABLE part PARTITION OF parted DEFAULT;
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
          PERFORM dblink_exec('host={HOST} port={server.port} user=postgres', 'INSERT INTO audit VALUES (' || NEW.k || ')'); RETURN NEW; END$$""")
    node, admin, twice = site.proxy(server, "--max-backends", "60"), server.wire(), []
    for hold, (table, statements) in [(hold, write) for hold in (0.1, 1) for write in WRITES.items()]:
        crowd = [node.wire() for _ in range(4)]
        for _ in range(30):
            wave(crowd, statements, 0)
        admin.must("TRUNCATE audit, parted, state, history")
        admin.must(f"BEGIN; CREATE TRIGGER audit BEFORE INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION audit(); {'COMMIT' if CONTROL else ''}")
        codes = wave(crowd, statements, 100, lambda hold=hold: (time.sleep(hold), admin.must("COMMIT")))
        stored, logged = admin.must(f"SELECT (SELECT count(*) FROM {table} WHERE k >= 100), count(*) FROM audit")[0]
        admin.must(f"DROP TRIGGER audit ON {table}")
        if stored != logged:
            twice.append(f"{table}, held {hold} s: 4 writes got {codes}, stored {stored} rows and were logged {logged} times")
    expect(not twice, "; ".join(twice))


main(case)
