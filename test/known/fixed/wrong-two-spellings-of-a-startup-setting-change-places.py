"""A client's startup message has timezone=Asia/Tokyo, as from PGTZ, and then TimeZone=Europe/Paris, as from its connection string.
Directly the later one holds. Through a node either does, by chance, so some clients' local times are stored eight hours early.

Who meets it: contrived; it takes a driver that sends both spellings.
Control: only the second is given.
"""

from rig import CONTROL, main, same

GIVEN = [("timezone", "Asia/Tokyo"), ("TimeZone", "Europe/Paris")]


def case(site):
    server = site.postgres(timezone="UTC")
    server.sql("CREATE TABLE event (at timestamptz)")
    node = site.proxy(server)

    def store(endpoint):
        zones = set()
        for n in range(30):  # other options give each client a backend of its own
            client = endpoint.wire(**dict(GIVEN[1:] if CONTROL else GIVEN), work_mem=f"{n + 1}MB")
            client.must("INSERT INTO event VALUES ('2030-01-10 09:00')")
            zones.update(client.must("SHOW TimeZone"))
            client.close()
        return zones, set(server.sql("DELETE FROM event RETURNING at"))

    same(store(server), store(node), "zones and stored rows")


main(case)
