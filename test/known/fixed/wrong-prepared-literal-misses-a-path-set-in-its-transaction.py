"""A statement with a literal time is run under a tenant's path and zone. A transaction then takes that schema off the path, sets the zone back, and runs it.

The server reads it anew each time. Control: the SETs come before the BEGIN.
"""

from rig import CONTROL, main, same

WAYS = ("SET search_path = public", "SET LOCAL search_path = public", "RESET search_path", "RESET ALL")


def case(site):
    server = site.postgres(timezone="UTC", autovacuum="off")
    server.sql("CREATE SCHEMA tenant")

    def run(endpoint, way):
        back = [way, "SET timezone = 'UTC'"]
        client, other = endpoint.wire(), endpoint.wire()
        steps = [
            "PREPARE p AS SELECT extract(epoch FROM '2020-01-02 03:00'::timestamptz)",
            "SET timezone = 'Asia/Tokyo'",
            "SET search_path = tenant, public",
            "EXECUTE p",
        ]
        for step in steps + (back + ["BEGIN"] if CONTROL else ["BEGIN"] + back):
            client.must(step)
            other.must("BEGIN; SELECT 3; COMMIT")
        return client.must("EXECUTE p")

    node = site.proxy(server)
    for way in WAYS:
        same(run(server, way), run(node, way), way)


main(case)
