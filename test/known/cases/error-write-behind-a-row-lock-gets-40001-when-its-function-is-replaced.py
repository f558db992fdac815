"""A guarded upsert waits for a row's lock, after its trigger has run. The lock's holder adds a dblink call to the trigger's function, and commits.
Only the old function has run for the row, but it gets 40001 and is not stored. Directly it succeeds.

Control: the function stays as it is.
Cause: internal/merge/flush, markRunOnce. A flush that finds a function changed behind its rows cannot tell which version they have run,
and no rollback undoes the new one.
Found by a model testing the locks of a flush's reach.
"""

from rig import CONTROL, HOST, SYNC, Bind, Execute, Parse, main, same, until

UPSERT = "INSERT INTO {t} VALUES ($1, now()) ON CONFLICT (k) DO UPDATE SET at = excluded.at WHERE {t}.at < excluded.at"
FUNCTION = "CREATE OR REPLACE FUNCTION log_{t}() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO log VALUES (NEW.k); {more} RETURN NEW; END$$"


def case(site):
    server = site.postgres()
    server.sql("CREATE EXTENSION dblink; CREATE TABLE log (k int); CREATE TABLE audit (k int)")
    node = site.proxy(server)
    call = f"PERFORM dblink_exec('host={HOST} port={server.port} user=postgres', 'INSERT INTO audit VALUES (1)');"

    def play(endpoint, table):
        server.sql(
            f"CREATE TABLE {table} (k int PRIMARY KEY, at timestamptz); INSERT INTO {table} VALUES (1, now())",
            FUNCTION.format(t=table, more=""),
            f"CREATE TRIGGER log BEFORE INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION log_{table}()",
        )
        client, holder, upsert = endpoint.wire(), server.wire(), UPSERT.format(t=table)
        if endpoint is node:
            node.await_merge(lambda: client.execute(upsert, 2))
        holder.must(f"BEGIN; SELECT FROM {table} WHERE k = 1 FOR UPDATE")
        client.send(Parse(upsert), Bind(1), Execute(), SYNC)
        assert until(lambda: server.sql("SELECT 1 FROM pg_locks WHERE NOT granted AND waitstart < now() - interval '0.6 s'"))
        holder.must("COMMIT" if CONTROL else FUNCTION.format(t=table, more=call) + "; COMMIT")
        reply = client.read()
        return reply.code, reply.tags, server.value("SELECT count(*) FROM audit")

    same(play(server, "direct"), play(node, "t"), "error, tag and calls of dblink")


main(case)
