"""A function has SET /* ; */ TimeZone TO DEFAULT. The search for resets misses that, so backends are lent in its database. A cast leads to the function for
the length of one statement, and its caller, who logged in with Asia/Tokyo, reads another zone with no error.

Control: the comment has no semicolon.
Found by a model trying suspected losses.
"""

from rig import CONTROL, Query, expect, main, until

COMMENT = "back to the login's" if CONTROL else "first; back to the login's"
SCHEMA = f"""CREATE TYPE word AS ENUM ('none'); CREATE TABLE gate1 (); CREATE TABLE gate2 ();
CREATE FUNCTION home(word) RETURNS text LANGUAGE plpgsql SET TimeZone = 'UTC' AS $$
  BEGIN SET LOCAL /* {COMMENT} */ TimeZone TO DEFAULT; RETURN current_setting('TimeZone'); END $$;
CREATE FUNCTION gated(run bool) RETURNS text LANGUAGE plpgsql AS $$ DECLARE seen text;
  BEGIN PERFORM FROM gate1; IF run THEN seen := 'none'::word::text; END IF; PERFORM FROM gate2; RETURN seen; END $$"""
ZONES = "Asia/Tokyo", "Europe/Oslo", "America/Lima", "Africa/Cairo"


def answer(server, endpoint):
    clients = [endpoint.wire(TimeZone=zone) for zone in ZONES]
    for client in clients * 2:
        client.must("SELECT gated(false)")
    gates = server.wire(), server.wire()
    for n, gate in enumerate(gates, 1):
        gate.must(f"BEGIN; LOCK gate{n}")
    clients[0].send(Query("SELECT gated(true)"))
    for n, ddl in enumerate(("CREATE CAST (word AS text) WITH FUNCTION home(word)", "DROP CAST (word AS text)"), 1):
        until(lambda n=n: server.sql(f"SELECT FROM pg_locks WHERE NOT granted AND relation = 'gate{n}'::regclass"))
        server.sql(ddl)
        gates[n - 1].must("COMMIT")
    return clients[0].read()


def case(site):
    server = site.postgres(fsync="off")
    server.sql(SCHEMA)
    assert answer(server, server).rows == [(ZONES[0],)]
    reply = answer(server, site.proxy(server, "--max-backends=4"))
    expect(reply.rows == [(ZONES[0],)], f"a client in {ZONES[0]} got {reply}")


main(case)
