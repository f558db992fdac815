"""A client is connected when its role gains a default for a custom setting. Dynamic SQL that writes nothing reads that as '', and directly as NULL.

Control: the role gains another setting.
"""

from rig import CONTROL, main, same

SCHEMA = """CREATE TABLE reports AS SELECT $$SELECT current_setting('app.tenant', true)$$ AS body; GRANT ALL ON reports TO PUBLIC;
CREATE FUNCTION report() RETURNS text STABLE LANGUAGE plpgsql AS 'DECLARE r text; BEGIN EXECUTE (SELECT body FROM reports) INTO r; RETURN r; END'"""


def play(server, endpoint, role):
    server.sql(f"CREATE ROLE {role} LOGIN")
    crowd = [endpoint.wire(user=role) for _ in range(6)]
    server.sql(f"ALTER ROLE {role} SET app.{'other' if CONTROL else 'tenant'} = 'acme'")
    return {client.must("BEGIN; SELECT report()")[0] for client in crowd}


def case(site):
    server = site.postgres()
    server.sql(SCHEMA)
    same(play(server, server, "direct"), play(server, site.proxy(server), "proxied"))


main(case)
