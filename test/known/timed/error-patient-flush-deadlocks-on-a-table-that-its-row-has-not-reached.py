"""A guarded upsert waits for a row that a transaction has updated. That transaction then truncates an old partition, or alters the table that the upsert's AFTER trigger writes.
Directly the waiting upsert has no lock on either, and both succeed. Through a node one of them gets 40P01.

Control: the transaction does not touch the other table.
Found by a model testing the locks of a flush's reach.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

UPSERT = "INSERT INTO {0} VALUES ($1, now()) ON CONFLICT (k) DO UPDATE SET at = excluded.at WHERE {0}.at < excluded.at"
STEPS = {"parted": "TRUNCATE old", "state": "CREATE INDEX ON audit (k)"}


def play(server, end, table, pause):
    client, job = end.wire(), server.wire()
    for _ in range(40):
        assert client.execute(UPSERT.format(table), 100).ok
    job.must(f"BEGIN; UPDATE {table} SET at = at WHERE k = 100")
    client.send(Parse(UPSERT.format(table)), Bind(100), Execute(), SYNC)
    time.sleep(pause)
    step = job.query("SELECT 1" if CONTROL else STEPS[table]).code
    job.must("COMMIT")
    return table, {"job": step, "upsert": client.read().code}


def case(site):
    server = site.postgres(autovacuum="off", fsync="off")
    server.sql("""CREATE TABLE parted (k int PRIMARY KEY, at timestamptz) PARTITION BY RANGE (k);
        CREATE TABLE old PARTITION OF parted FOR VALUES FROM (0) TO (100); CREATE TABLE new PARTITION OF parted FOR VALUES FROM (100) TO (200);
        CREATE TABLE state (k int PRIMARY KEY, at timestamptz); CREATE TABLE audit (k int);
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO audit VALUES (NEW.k); RETURN NULL; END$$;
        CREATE TRIGGER audit AFTER INSERT OR UPDATE ON state FOR EACH ROW EXECUTE FUNCTION audit()""")
    node = site.proxy(server)
    same(*[[play(server, end, table, pause) for table in STEPS for pause in (0.5, 1.5)] for end in (server, node)])


main(case)
