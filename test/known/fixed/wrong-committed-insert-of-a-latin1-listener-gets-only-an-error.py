"""A listener's insert is committed, and all that it gets is a FATAL 22P05, which by the manual means that nothing was stored.

The client uses LATIN1, and the insert's trigger notifies its channel with a character that LATIN1 lacks. The server commits, sends the
tag, and then fails to convert the notification. Directly the client gets INSERT 0 1 ahead of the FATAL. The node takes that tag away
from a simple query. A client that sends the row again stores it twice.

Control: the payload has a character that LATIN1 has.
Found by a model testing the core's uncertain outcomes.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    server.sql(
        """CREATE TABLE prices (id serial, sign text);
        CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pg_notify('prices', NEW.sign); RETURN NULL; END$$;
        CREATE TRIGGER tell AFTER INSERT ON prices FOR EACH ROW EXECUTE FUNCTION tell()"""
    )

    def play(endpoint):
        server.sql("TRUNCATE prices")
        client = endpoint.wire(client_encoding="LATIN1")
        client.must("LISTEN prices")
        reply = client.query(f"INSERT INTO prices (sign) VALUES (chr({163 if CONTROL else 8364}))")
        return reply.tags, reply.code, server.value("SELECT count(*) FROM prices")

    direct, (tags, code, stored) = play(server), play(site.proxy(server))
    expect(stored == "0" or tags or code in (None, "08007"), f"tags, error and stored rows: direct {direct}, through the proxy {(tags, code, stored)}")


main(case)
