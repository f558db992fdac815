"""Other clients have called a function that returns an enum's label. An insert waits for a migration, which makes that function the table's default,
and gives the label to another value. Directly the insert's session plans the function then, and stores 'x'. Through a node it uses the others' plan, and stores
the value that is now called 'z'. A new trigger in place of the default does the same. (One migration is enough.)

Control: the default is there before, so the migration only renames the labels.
Found by a model trying suspected losses.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main, same, until

SCHEMA = """DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TYPE e AS ENUM ('x', 'y'); CREATE TABLE t (k int, v text);
CREATE FUNCTION first() RETURNS text LANGUAGE plpgsql AS $$DECLARE r text; BEGIN SELECT 'x'::e INTO r; RETURN r; END$$"""
INSERT = "INSERT INTO t (k) SELECT generate_series(1, $1::int) RETURNING v"
ATTACH = "ALTER TABLE t ALTER v SET DEFAULT first()"
RENAME = "ALTER TYPE e RENAME VALUE 'x' TO 'z'; ALTER TYPE e RENAME VALUE 'y' TO 'x'"


def stored(server, endpoint):
    server.sql(SCHEMA, ATTACH if CONTROL else "")
    *crowd, writer = clients = [endpoint.wire() for _ in range(3)]
    migration, watcher = server.wire(), server.wire()
    assert writer.send(Parse(INSERT, "s"), SYNC).read().ok
    for _ in range(3):
        assert writer.send(Bind(0, statement="s"), Execute(), SYNC).read().ok
    migration.must("BEGIN; LOCK t")
    for client in crowd * 8:
        assert client.execute("SELECT first() WHERE $1::int = 1", 1).ok
    writer.send(Bind(1, statement="s"), Execute(), SYNC)
    assert until(lambda: watcher.must("SELECT FROM pg_locks WHERE NOT granted"))
    migration.must(f"{'' if CONTROL else ATTACH}; {RENAME}; COMMIT")
    if (reply := writer.read()).code in ("40001", "0A000") and endpoint is not server:  # a clear refusal would do, once
        expect(not server.sql("TABLE t"), "a refused row is stored")
        reply = writer.execute(INSERT, 1)
    for client in clients:
        client.close()
    return reply.code or reply.rows


def case(site):
    server = site.postgres(fsync="off", autovacuum="off")
    node = site.proxy(server)
    for _ in range(3):  # plans are offered for a quarter of a second
        same(stored(server, server), stored(server, node), "the stored label")


main(case)
