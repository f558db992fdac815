"""A row of `spatial_ref_sys` is corrected during a transaction. That transaction's backend has used the row for another client, so its own
first projection is the old one. Directly it is the new one.

Control: no other client has projected.
"""

from rig import CONTROL, Skip, main, same


def case(site):
    server, project = site.postgres(), "SELECT ST_AsText(ST_Transform('SRID=4326;POINT(1 2)'::geometry, 990000), 0)"
    if not server.sql("SELECT FROM pg_available_extensions WHERE name = 'postgis'"):
        raise Skip("needs PostGIS")
    server.sql("CREATE EXTENSION postgis", "INSERT INTO spatial_ref_sys (srid, proj4text) VALUES (990000, '+proj=merc +datum=WGS84')", timeout=120)
    node = site.proxy(server)
    direct, proxied = server.wire(), node.wire()
    node.sql("SELECT 2" if CONTROL else project, ";")
    for client in direct, proxied:
        client.must("BEGIN; SELECT 2")
    server.sql("UPDATE spatial_ref_sys SET proj4text = proj4text || ' +x_0=1000' WHERE srid = 990000")
    same(direct.must(project), proxied.must(project))


main(case)
