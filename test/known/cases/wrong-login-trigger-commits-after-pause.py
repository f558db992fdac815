"""A database has a login trigger that writes an audit row; after PAUSE has returned, a client's login commits such a row, though that login is held.

Needs PostgreSQL 17 or later. Control: nobody logs in.
"""

import contextlib
import time

from rig import CONTROL, Refused, Skip, expect, main


def case(site):
    if site.version < 17:
        raise Skip("no login triggers")
    server = site.postgres()
    server.sql("CREATE DATABASE shop")
    direct = server.wire(database="shop")
    direct.must("""CREATE TABLE audit (who text);
        CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO audit VALUES (user); END$$;
        CREATE EVENT TRIGGER note ON login EXECUTE FUNCTION note()""")
    node = site.proxy(server)
    node.console("PAUSE")
    before = direct.must("SELECT count(*) FROM audit")
    if not CONTROL:
        with contextlib.suppress(Refused):
            node.wire(database="shop", timeout=3)
    time.sleep(1)
    after = direct.must("SELECT count(*) FROM audit")
    expect(before == after, f"{before} rows when PAUSE returned, {after} later")


main(case)
