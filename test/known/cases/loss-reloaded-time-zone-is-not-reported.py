"""For up to half a second after the server reloads `TimeZone`, clients are not told, so a local time that one writes in the old zone is stored hours off.

Control: no reload.
"""

import datetime
import zoneinfo

from rig import CONTROL, main, same, until

MOMENT = datetime.datetime(2030, 1, 1, 12, tzinfo=datetime.timezone.utc)


def case(site):
    server = site.postgres(timezone="UTC")
    server.sql("CREATE TABLE meeting (client text, at timestamptz)")
    node = site.proxy(server)
    groups = {"direct": [server.wire() for _ in range(4)], "proxied": [node.wire() for _ in range(4)]}

    def insert(name):
        for client in groups[name]:
            local = MOMENT.astimezone(zoneinfo.ZoneInfo(client.settings["TimeZone"]))
            client.must(f"INSERT INTO meeting VALUES ('{name}', '{local:%Y-%m-%d %H:%M}')")

    def play(name):
        insert(name)  # the answers bring a direct client the news
        server.sql("TRUNCATE meeting")
        insert(name)
        return server.sql("SELECT at AT TIME ZONE 'UTC', count(*) FROM meeting GROUP BY 1 ORDER BY 1")

    play("proxied")
    if not CONTROL:
        server.sql("ALTER SYSTEM SET timezone = 'Asia/Tokyo'", "SELECT pg_reload_conf()")
        if not until(lambda: server.value("SHOW timezone") == "Asia/Tokyo"):
            raise RuntimeError("the reload did not take effect")
    same(play("direct"), play("proxied"), "times stored")


main(case)
