"""Clients in Berlin and Tokyo each enter events for 09:00 of their own time, in a table with a trigger that makes a slug, and an optional
enum. One row of a batch runs in the other clients' TimeZone: an event from Berlin is stored eight hours early, and its reply has +09.

Who meets it: plain use. It takes clients in two zones; a trigger whose plan may hold a zone, which is one that has a string with a digit,
or calls an IMMUTABLE function of the user's; and a row with an enum label, or a text that the node leaves to the server (citext, IPv6,
'1 mon'), behind a first row of its shape that has none. 26056ac is right, since it passes tables with triggers through.
Control: the clients in Tokyo send a label too.
"""

import signal

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

INSERT = "INSERT INTO event (id, title, starts, food) VALUES ($1, $2, $3, $4) RETURNING starts"
CLIENTS, ROUNDS = 40, 10


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TYPE food AS ENUM ('tea', 'lunch')",
        "CREATE TABLE event (id int PRIMARY KEY, title text, slug text, starts timestamptz NOT NULL, food food)",
        "CREATE FUNCTION set_slug() RETURNS trigger LANGUAGE plpgsql AS "
        "$$BEGIN NEW.slug := regexp_replace(lower(NEW.title), '[^a-z0-9]+', '-', 'g'); RETURN NEW; END$$",
        "CREATE TRIGGER set_slug BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION set_slug()",
    )
    node = site.proxy(server)
    zones = ["Europe/Berlin", "Asia/Tokyo"] * (CLIENTS // 2)

    def enter(endpoint):
        clients, replies = [endpoint.wire(TimeZone=zone) for zone in zones], []
        for first in range(0, ROUNDS * CLIENTS, CLIENTS):
            node.signal(signal.SIGSTOP)  # so that the rows arrive together
            for i, (client, zone) in enumerate(zip(clients, zones)):
                food = "tea" if zone == "Europe/Berlin" or CONTROL else None
                client.send(Parse(INSERT), Bind(first + i, "Stand up", "2030-01-10 09:00", food), Execute(), SYNC)
            node.signal(signal.SIGCONT)
            replies += [(zone, client.read().gist) for client, zone in zip(clients, zones)]
        stored = server.sql("SET TimeZone = UTC", "WITH gone AS (DELETE FROM event RETURNING id, starts) SELECT * FROM gone ORDER BY id")
        return zip(replies, stored, strict=True)

    for direct, proxied in zip(enter(server), enter(node), strict=True):
        same(direct, proxied, "zone, reply and stored row")


main(case)
