"""An insert waits 2 s for a migration that gives its table a trigger, which takes 2 s. Its statement_timeout of 3 s covers both.

Control: the table has had the trigger all along.
"""

from rig import CONTROL, Query, main, same


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    server.sql("CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(NEW.seconds); RETURN NEW; END'")

    def outcome(endpoint, table):
        trigger = f"CREATE OR REPLACE TRIGGER slow BEFORE INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION slow()"
        server.sql(f"CREATE TABLE {table} (seconds int)", trigger if CONTROL else "SELECT")
        client, migration = endpoint.wire(options="-c statement_timeout=3000"), server.wire()
        for _ in range(3):
            client.must(f"INSERT INTO {table} VALUES (0)")
        migration.must(f"BEGIN; {trigger}")
        migration.send(Query("SELECT pg_sleep(2); COMMIT"))
        return client.query(f"INSERT INTO {table} VALUES (2)").gist

    same(outcome(server, "direct"), outcome(node, "proxied"))


main(case)
