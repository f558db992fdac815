"""`spatial_ref_sys` has another owner than PostGIS, and a row of it is corrected. New clients get the new projection once the server has counted that.

Control: it keeps its owner.
"""

from rig import CONTROL, Skip, main, same, until


def case(site):
    server, project = site.postgres(), "SELECT ST_AsText(ST_Transform('SRID=4326;POINT(1 2)'::geometry, 990000), 0)"
    if not server.sql("SELECT FROM pg_available_extensions WHERE name = 'postgis'"):
        raise Skip("needs PostGIS")
    server.sql("CREATE EXTENSION postgis; CREATE ROLE app", "" if CONTROL else "ALTER TABLE spatial_ref_sys OWNER TO app", timeout=120)
    server.sql("INSERT INTO spatial_ref_sys (srid, proj4text) VALUES (990000, '+proj=merc +datum=WGS84')")
    node = site.proxy(server)
    node.sql(project, project, ";")
    server.sql("UPDATE spatial_ref_sys SET proj4text = proj4text || ' +x_0=1000' WHERE srid = 990000")
    assert until(lambda: server.sql("SELECT 1 WHERE pg_stat_get_tuples_updated('spatial_ref_sys'::regclass) > 0"), 60)
    same(server.sql(project), node.sql(project))


main(case)
