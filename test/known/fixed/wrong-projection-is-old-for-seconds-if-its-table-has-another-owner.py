"""`spatial_ref_sys` has another owner than PostGIS, and a session that stays open corrects a row. A new client must get the new projection at once,
and so must one that has not projected before.

Control: it keeps its owner.
"""

from rig import CONTROL, Skip, main, same


def case(site):
    server, project = site.postgres(), "SELECT ST_AsText(ST_Transform('SRID=4326;POINT(1 2)'::geometry, 990000), 0)"
    if not server.sql("SELECT FROM pg_available_extensions WHERE name = 'postgis'"):
        raise Skip("needs PostGIS")
    server.sql("CREATE EXTENSION postgis; CREATE ROLE app", "" if CONTROL else "ALTER TABLE spatial_ref_sys OWNER TO app", timeout=120)
    server.sql("INSERT INTO spatial_ref_sys (srid, proj4text) VALUES (990000, '+proj=merc +datum=WGS84')")
    node = site.proxy(server)
    node.sql(project, project, ";")
    early = node.wire()
    node.sql(project)
    corrector = server.wire()
    corrector.must("UPDATE spatial_ref_sys SET proj4text = proj4text || ' +x_0=1000' WHERE srid = 990000")
    if not CONTROL:
        same(server.sql(project), early.must(project), "an earlier client's first projection")
    same(server.sql(project), node.sql(project))


main(case)
