"""A statement on a lent backend names a startup parameter and does not set it. pg_settings then gives its source as session, not client.

Control: the statement names no setting.
"""

from rig import CONTROL, main, same

ZONES = "Asia/Tokyo", "Europe/Oslo", "America/Lima", "Africa/Cairo"


def case(site):
    server = site.postgres()

    def play(endpoint):
        clients = [endpoint.wire(TimeZone=zone) for zone in ZONES]
        for client in clients * 2:
            client.must("SELECT 2")
        clients[0].must("SELECT 2" if CONTROL else "SELECT set_config('TimeZone', 'UTC', false) WHERE random() > 1")
        return clients[0].must("SELECT setting, source FROM pg_settings WHERE name = 'TimeZone'")

    same(play(server), play(site.proxy(server, "--max-backends=4")))


main(case)
