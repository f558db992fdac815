"""While `spatial_ref_sys` was locked, the node's look-ups waited for it, and so did statements that have nothing to do with PostGIS.

Control: another table is locked.
"""

from rig import CONTROL, Skip, expect, main, same

PROJECT = "SELECT ST_AsText(ST_Transform('SRID=4326;POINT(1 2)'::geometry, 990000), 0)"


def case(site):
    server = site.postgres(fsync="off", autovacuum="off", log_lock_waits="on", deadlock_timeout="10ms")
    if not server.sql("SELECT FROM pg_available_extensions WHERE name = 'postgis'"):
        raise Skip("needs PostGIS")
    server.sql("CREATE EXTENSION postgis", "CREATE TABLE other (n int)", timeout=120)
    server.sql("INSERT INTO spatial_ref_sys (srid, proj4text) VALUES (990000, '+proj=merc +datum=WGS84')")
    waits = "AccessShareLock on relation " + server.value("SELECT 'spatial_ref_sys'::regclass::oid")
    node, locker = site.proxy(server), server.wire()
    node.sql(PROJECT, PROJECT)
    locker.must(f"BEGIN; LOCK {'other' if CONTROL else 'spatial_ref_sys'}")
    for _ in range(3):
        node.sql("SELECT 2")
    expect(waits not in server.log(), "a look-up waited for the table")
    locker.must("UPDATE spatial_ref_sys SET proj4text = proj4text || ' +x_0=1000' WHERE srid = 990000; COMMIT")
    same(server.sql(PROJECT), node.sql(PROJECT))


main(case)
