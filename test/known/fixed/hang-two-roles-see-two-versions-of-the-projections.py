"""spatial_ref_sys has been given to the application's role, and a second role measures distances too. Their statements cost a new backend each.

Who meets it: plain use of PostGIS, where that table's owner was changed. A regression: f9b920d opens a handful.
Control: the table keeps its owner.
"""

from rig import CONTROL, Skip, expect, main

DISTANCE = "SELECT ST_Distance('POINT(1 2)'::geography, 'POINT(2 2)'::geography)"


def case(site):
    server = site.postgres(log_connections="on")
    if not server.sql("SELECT FROM pg_available_extensions WHERE name = 'postgis'"):
        raise Skip("needs PostGIS")
    server.sql("CREATE ROLE app LOGIN; CREATE ROLE reader LOGIN; CREATE EXTENSION postgis", "" if CONTROL else "ALTER TABLE spatial_ref_sys OWNER TO app")
    node = site.proxy(server)
    before = server.log().count("connection authorized")
    for user in ("app", "reader") * 20:
        node.sql(DISTANCE, DISTANCE, user=user)
    opened = server.log().count("connection authorized") - before
    expect(opened < 20, f"80 reads cost {opened} backends")
    return f"{opened} backends"


main(case)
