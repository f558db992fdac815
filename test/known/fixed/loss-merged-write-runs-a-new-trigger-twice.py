"""A migration adds a trigger that does something which no rollback undoes: it logs by dblink. The next merged inserts fire it in a flush, which is then
rolled back, and fire it again alone. Each row is stored once, and logged twice. The migration has committed before any of them was sent.
So it goes too if the trigger is added to a table that a merged function writes.

Control: the trigger is there from the start.
Found by a model testing the fixes for statements that run twice.
"""

from rig import CONTROL, HOST, SYNC, Bind, Execute, Parse, expect, main


def wave(crowd, sql, first):
    for n, client in enumerate(crowd):
        client.send(Parse(sql), Bind(first + n), Execute(), SYNC)
    if failed := [reply for reply in [client.read() for client in crowd] if not reply.ok]:
        raise RuntimeError(f"a write has failed: {failed[0]}")


def case(site):
    server = site.postgres(autovacuum="off", fsync="off")
    server.sql(f"""CREATE EXTENSION dblink; CREATE TABLE audit (k int);
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF NEW.k >= 100 THEN
          PERFORM dblink_exec('host={HOST} port={server.port} user=postgres', 'INSERT INTO audit VALUES (' || NEW.k || ')'); END IF; RETURN NEW; END$$""")
    node, admin, twice = site.proxy(server, "--max-backends", "60"), server.wire(), []
    for turn in range(6):
        table, way = f"orders_{turn}", ("insert", "call")[turn % 2]
        trigger = f"CREATE TRIGGER audit BEFORE INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION audit()"
        admin.must(f"""TRUNCATE audit; CREATE TABLE {table} (k int); {trigger if CONTROL else ""};
            CREATE FUNCTION add_{table}(n int) RETURNS int LANGUAGE plpgsql AS $$BEGIN INSERT INTO {table} (k) VALUES (n); RETURN n; END$$""")
        sql = f"INSERT INTO {table} (k) VALUES ($1)" if way == "insert" else f"SELECT add_{table}($1)"
        crowd = [node.wire() for _ in range(6)]
        for _ in range(60):
            wave(crowd, sql, 0)
        if not CONTROL:
            admin.must(trigger)
        wave(crowd, sql, 100)
        stored, logged = admin.must(f"SELECT (SELECT count(*) FROM {table} WHERE k >= 100), count(*) FROM audit")[0]
        if (stored, logged) != ("6", "6"):
            twice.append(f"6 {way}s stored {stored} rows and were logged {logged} times")
        for client in crowd:
            client.close()
    expect(not twice, "; ".join(twice))


main(case)
