"""A time that is written into a prepared statement is fixed at its Parse, and read anew after DDL, as on a direct connection.

Control: the statements use now() and a time with its zone, and the login's DateStyle is whole.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(DateStyle="ISO, MDY")
    server.sql("CREATE ROLE app LOGIN", "ALTER ROLE app SET DateStyle = 'ISO, DMY'", "CREATE TABLE t AS SELECT 1 n")
    node = site.proxy(server)

    def now_is_fixed(endpoint):
        client = endpoint.wire()
        client.must("PREPARE q AS SELECT " + ("now()" if CONTROL else "'now'::timestamptz"))
        return client.must("EXECUTE q") == client.must("EXECUTE q")

    def time_after_ddl(endpoint):
        client = endpoint.wire(TimeZone="UTC")
        client.must(f"PREPARE q AS SELECT '2024-01-01 12:00{'+00' if CONTROL else ''}'::timestamptz FROM t")
        client.must("SET TimeZone = 'Asia/Tokyo'")
        client.must("ALTER TABLE t ADD brief int; ALTER TABLE t DROP brief")
        return client.must("EXECUTE q")

    def date(endpoint):
        return endpoint.value("SELECT '01/02/2003'::date", user="app", DateStyle="ISO, MDY" if CONTROL else "ISO")

    plays = now_is_fixed, time_after_ddl, date
    direct = {play.__name__: play(server) for play in plays}
    if direct["now_is_fixed"] == CONTROL or direct["date"] != "2003-01-02":
        raise RuntimeError(direct)
    same(direct, {play.__name__: play(node) for play in plays})


main(case)
