"""After PAUSE has returned, a client that tries to log in commits the rows of a login trigger, if its database is the one in the upstream URL.

The client's login is held until RESUME, as it should be. But the node has by then logged in as that client at the server, twice, and the trigger's
audit rows are committed in the pause. A move to another cluster, or a switchover by a read-only fence, leaves them behind.
In any other database the same logins wait. What is left of wrong-login-trigger-commits-after-pause, which covers only the node's own logins.

Control: the upstream URL names another database.
Found by a model testing the operator's tools.
"""

import contextlib
import time

from rig import CONTROL, Refused, Skip, expect, main


def case(site):
    if site.version < 17:
        raise Skip("no login triggers")
    server = site.postgres()
    server.sql("CREATE DATABASE shop", "CREATE ROLE app LOGIN")
    direct = server.wire(database="shop")
    direct.must("""CREATE TABLE audit (who text);
        CREATE FUNCTION note() RETURNS event_trigger SECURITY DEFINER LANGUAGE plpgsql AS $$BEGIN INSERT INTO public.audit VALUES (session_user); END$$;
        CREATE EVENT TRIGGER note ON login EXECUTE FUNCTION note()""")
    node = site.proxy(server.url(database="postgres" if CONTROL else "shop"))
    node.sql("SELECT now()", user="app", database="shop")

    node.console("PAUSE")
    time.sleep(3)  # an acceptance from just before needs no new login
    count = "SELECT count(*) FROM audit WHERE who = 'app'"
    before = direct.must(count)
    with contextlib.suppress(Refused):
        node.wire("app", "shop", timeout=3)
    after = direct.must(count)
    expect(before == after, f"the client's role had {before} audit rows when PAUSE returned, and {after} after one attempt to log in")


main(case)
