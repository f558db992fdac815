"""An operator corrects a projection in spatial_ref_sys. Directly, each client that connects afterwards gets the new result from ST_Transform. Through a node a
new client gets the old one, and stores it, for as long as the pooled backend lives. Reconnecting, which is PostGIS's own remedy, does not help.

Who meets it: an ordinary operation, though a rare one. It needs a server that has PostGIS, such as Debian's 15, and is skipped on any other.
Control: no client of the node has used the projection before the change.
"""

import time

from rig import CONTROL, Skip, main, same

INSERT = "INSERT INTO place VALUES (ST_Transform(ST_SetSRID(ST_MakePoint(10, 50), 4326), 990001)) RETURNING round(ST_X(at))"
PROJECTION = "'+proj=tmerc +lon_0={} +ellps=WGS84 +units=m'"


def case(site):
    server = site.postgres()
    if not server.sql("SELECT 1 FROM pg_available_extensions WHERE name = 'postgis'"):
        raise Skip("the server has no PostGIS")
    server.sql(
        "CREATE EXTENSION postgis",
        "CREATE TABLE place (at geometry)",
        f"INSERT INTO spatial_ref_sys (srid, proj4text) VALUES (990001, {PROJECTION.format(9)})",
    )
    node = site.proxy(server)
    earlier = node.wire()
    for _ in range(10):
        earlier.must("SELECT 1 + 1" if CONTROL else INSERT)
    server.sql(f"UPDATE spatial_ref_sys SET proj4text = {PROJECTION.format(12)} WHERE srid = 990001")
    time.sleep(2)  # past any half second that the node may take to notice
    same({server.value(INSERT)}, {node.value(INSERT) for _ in range(5)}, "what new clients store")


main(case)
