"""The database of the upstream URL has a login trigger that writes an audit row; after PAUSE has returned, the node commits no such row.

Needs PostgreSQL 17 or later. Control: the trigger is in another database.
"""

import time

from rig import CONTROL, Skip, expect, main


def case(site):
    if site.version < 17:
        raise Skip("no login triggers")
    server = site.postgres()
    server.sql("CREATE DATABASE shop")
    direct = server.wire(database="shop" if CONTROL else "postgres")
    direct.must("""CREATE TABLE audit (who text);
        CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO audit VALUES (user); END$$;
        CREATE EVENT TRIGGER note ON login EXECUTE FUNCTION note()""")
    site.proxy(server).console("PAUSE")
    before = direct.must("SELECT count(*) FROM audit")
    time.sleep(2)
    after = direct.must("SELECT count(*) FROM audit")
    expect(before == after, f"{before} rows when PAUSE returned, {after} later")


main(case)
