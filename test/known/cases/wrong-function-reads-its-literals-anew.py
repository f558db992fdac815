"""A function has a literal time, and its caller changes the time zone. Through a node the literal is read anew at once. Directly it stays until the plans are dropped.

Control: the zone stays.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(timezone="UTC", autovacuum="off")
    server.sql("CREATE FUNCTION began() RETURNS numeric LANGUAGE plpgsql AS $$BEGIN RETURN extract(epoch FROM '2020-01-02'::timestamptz); END$$")

    def play(endpoint):
        client = endpoint.wire()
        client.must("SELECT began()")
        client.must(f"SET timezone = '{'UTC' if CONTROL else 'Asia/Tokyo'}'")
        return client.must("SELECT began()")

    same(play(server), play(site.proxy(server)))


main(case)
