"""A simple query stores 60,000 rows, and a deferred trigger gives a NOTICE for each; the reply takes minutes of the node's CPU, where a direct one takes a second.

The query is a function's dynamic INSERT, and the server has a synchronous standby. A plain INSERT is as slow on any server.
Control: it is sent in the extended protocol.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE history (n int)",
        "CREATE FUNCTION checked() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE 'checked %', NEW.n; RETURN NEW; END$$",
        "CREATE CONSTRAINT TRIGGER checked AFTER INSERT ON history INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION checked()",
        "CREATE FUNCTION fill(t text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE format('INSERT INTO %I SELECT generate_series(1, 60000)', t); END$$",
    )
    server.backup(standby=True).start()
    server.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    clients = [target.wire() for target in (server, site.proxy(server))]
    same(*((client.execute if CONTROL else client.query)("SELECT fill('history')", timeout=15).gist for client in clients))


main(case)
