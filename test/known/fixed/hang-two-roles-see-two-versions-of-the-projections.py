"""spatial_ref_sys has been given to the application's role, and a second role measures distances too. No statement but a client's first may cost a new backend.

Who meets it: plain use of PostGIS, where that table's owner was changed.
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
        node.sql(*[DISTANCE] * 4, user=user)
    opened = server.log().count("connection authorized") - before
    expect(opened < (20 if CONTROL else 40 + 20), f"160 reads of 40 clients cost {opened} backends")
    return f"{opened} backends"


main(case)
