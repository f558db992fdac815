"""A function is replaced while an insert whose trigger calls it runs on a lent backend. The insert gets 40001.

Control: the function stays.
"""

from rig import CONTROL, Query, expect, main, until

HELPER = "CREATE OR REPLACE FUNCTION helper() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN {}; END'"
SCHEMA = f"""CREATE TABLE notes (n int); CREATE TABLE gate (); {HELPER.format(1)};
CREATE FUNCTION gated() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM FROM gate; NEW.n := helper(); RETURN NEW; END$$;
CREATE TRIGGER gated BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION gated()"""
INSERT = "INSERT INTO notes SELECT generate_series(1, 1)"
ZONES = "Asia/Tokyo", "Europe/Oslo", "America/Lima", "Africa/Cairo"


def case(site):
    server = site.postgres()
    server.sql(SCHEMA)
    node = site.proxy(server, "--max-backends=4")
    clients, gate = [node.wire(TimeZone=zone) for zone in ZONES], server.wire()
    for client in clients * 2:
        client.must(INSERT)
    for n, client in enumerate(clients):
        gate.must("BEGIN; LOCK gate")
        client.send(Query(INSERT))
        until(lambda: server.sql("SELECT FROM pg_locks WHERE NOT granted AND relation = 'gate'::regclass"))
        server.sql("SELECT" if CONTROL else HELPER.format(n))
        gate.must("COMMIT")
        reply = client.read()
        expect(reply.ok, f"a client in {ZONES[n]} got {reply}")


main(case)
