"""A cast is made and dropped while one statement runs on a lent backend. Its function resets the zone and puts it back, and read the server's zone in between.

No backend is lent to code that names such a type now.

Control: the cast stays.
"""

from rig import CONTROL, Query, expect, main, until

SCHEMA = """CREATE TYPE word AS ENUM ('none'); CREATE TABLE gate1 (); CREATE TABLE gate2 ();
CREATE FUNCTION sly(word) RETURNS text LANGUAGE plpgsql AS $$ DECLARE zone text := current_setting('TimeZone'); seen text;
  BEGIN RESET TimeZone; seen := current_setting('TimeZone'); PERFORM set_config('TimeZone', zone, false); RETURN seen; END $$;
CREATE FUNCTION gated(run bool) RETURNS text LANGUAGE plpgsql AS $$ DECLARE seen text;
  BEGIN PERFORM FROM gate1; IF run THEN seen := 'none'::word::text; END IF; PERFORM FROM gate2; RETURN seen; END $$"""
ZONES = "Asia/Tokyo", "Europe/Oslo", "America/Lima", "Africa/Cairo"


def case(site):
    server = site.postgres()
    server.sql(SCHEMA)
    node = site.proxy(server, "--max-backends=4")
    clients = [node.wire(TimeZone=zone) for zone in ZONES]
    for client in clients * 2:
        client.must("SELECT gated(false)")
    gates = server.wire(), server.wire()
    for n, gate in enumerate(gates, 1):
        gate.must(f"BEGIN; LOCK gate{n}")
    clients[0].send(Query("SELECT gated(true)"))
    for n, ddl in enumerate(("CREATE CAST (word AS text) WITH FUNCTION sly(word)", "SELECT" if CONTROL else "DROP CAST (word AS text)"), 1):
        until(lambda n=n: server.sql(f"SELECT FROM pg_locks WHERE NOT granted AND relation = 'gate{n}'::regclass"))
        server.sql(ddl)
        gates[n - 1].must("COMMIT")
    reply = clients[0].read()
    expect(reply.rows == [(ZONES[0],)], f"a client in {ZONES[0]} got {reply}")


main(case)
