"""A migration updates a table that has a trigger, and then sends "COMMIT; CREATE INDEX CONCURRENTLY ..". The index fails with 25001.

pgjdbc sends such a text as two Executes under one Sync, and so does any pipeline. VACUUM and DISCARD ALL fail in the same way, and on
PostgreSQL 18 a procedure that commits gets 2D000. The first half of the migration is committed by then.

Who meets it: plain use. "COMMIT;" ahead of such a command is the usual way out of a migration tool's transaction.
Control: the table has no trigger.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same


def pipeline(client, *statements):
    return client.send(*(Parse(sql) + Bind() + Execute() for sql in statements), SYNC).read()


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE users (name text, changed timestamptz)",
        "INSERT INTO users VALUES ('A')",
        "CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.changed = now(); RETURN NEW; END'",
    )
    if not CONTROL:
        server.sql("CREATE TRIGGER stamp BEFORE UPDATE ON users FOR EACH ROW EXECUTE FUNCTION stamp()")

    def migrate(endpoint):
        client = endpoint.wire()
        pipeline(client, "BEGIN", "UPDATE users SET name = lower(name)")
        return pipeline(client, "COMMIT", "CREATE INDEX CONCURRENTLY ON users (name)").gist

    same(migrate(server), migrate(site.proxy(server)))


main(case)
