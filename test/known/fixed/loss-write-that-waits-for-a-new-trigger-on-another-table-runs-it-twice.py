"""A migration adds a trigger that logs by dblink, and commits while merged writes wait for its lock. If it is on a table that a merged call or a trigger writes,
or on a partition, the flush fires it, is rolled back, and the rows fire it again. Each row is stored once and logged twice.

Control: the migration has committed before the writes are sent.
Found by a model testing the check ahead of a flush's rows.
"""

from rig import CONTROL, HOST, SYNC, Bind, Execute, Parse, expect, main, until

WAITS = "SELECT 1 FROM pg_locks WHERE NOT granted"
WAYS = {
    "call": ("CREATE FUNCTION add_{t}(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO {t} (k) VALUES (n); RETURN n; END'", "SELECT add_{t}($1)"),
    "partition": (
        "CREATE TABLE all_{t} (k int) PARTITION BY RANGE (k); ALTER TABLE all_{t} ATTACH PARTITION {t} DEFAULT",
        "INSERT INTO all_{t} (k) VALUES ($1)",
    ),
    "trigger": (
        """CREATE TABLE to_{t} (k int); CREATE FUNCTION copy_{t}() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO {t} (k) VALUES (NEW.k); RETURN NEW; END';
        CREATE TRIGGER copy AFTER INSERT ON to_{t} FOR EACH ROW EXECUTE FUNCTION copy_{t}()""",
        "INSERT INTO to_{t} (k) VALUES ($1)",
    ),
}


def wave(crowd, sql, first, meanwhile=lambda: None):
    for n, client in enumerate(crowd):
        client.send(Parse(sql), Bind(first + n), Execute(), SYNC)
    meanwhile()
    if failed := [reply for reply in [client.read() for client in crowd] if not reply.ok]:
        raise RuntimeError(f"a write has failed: {failed[0]}")


def case(site):
    server = site.postgres(autovacuum="off", fsync="off")
    server.sql(f"""CREATE EXTENSION dblink; CREATE TABLE audit (k int);
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
          PERFORM dblink_exec('host={HOST} port={server.port} user=postgres', 'INSERT INTO audit VALUES (' || NEW.k || ')'); RETURN NEW; END$$""")
    node, admin, twice = site.proxy(server, "--max-backends", "60", "--flush-lock-wait", "20s", "--flush-statement-timeout", "25s"), server.wire(), []
    for turn, way in enumerate(WAYS):
        table = f"orders_{turn}"
        set_up, sql = (text.format(t=table) for text in WAYS[way])
        admin.must(f"TRUNCATE audit; CREATE TABLE {table} (k int); {set_up}")
        crowd = [node.wire() for _ in range(6)]
        node.await_merge(lambda crowd=crowd, sql=sql: wave(crowd, sql, 0))
        admin.must(f"BEGIN; CREATE TRIGGER audit BEFORE INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION audit(); {'COMMIT' if CONTROL else ''}")
        wave(crowd, sql, 100, lambda: (CONTROL or until(lambda: admin.must(WAITS)), admin.must("COMMIT")))
        stored, logged = admin.must(f"SELECT (SELECT count(*) FROM {table} WHERE k >= 100), count(*) FROM audit")[0]
        if (stored, logged) != ("6", "6"):
            twice.append(f"{way}: 6 writes stored {stored} rows and were logged {logged} times")
        for client in crowd:
            client.close()
    expect(not twice, "; ".join(twice))


main(case)
