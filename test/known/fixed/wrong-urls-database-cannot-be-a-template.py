"""The database in `upstream` cannot be copied with CREATE DATABASE .. TEMPLATE, even by the manual's recipe.

The node now leaves that database for a DROP or a RENAME, but not for a copy: 55006 after 5 s, with no client at all. operation.md says to
PAUSE and end the node's backends with pg_terminate_backend "before you rename a database or use it as a template". The node is back within a second.

Who meets it: plain use, with the application's database in the URL. In a pause it is new since f9b920d.
Control: the URL names another database.
"""

import time

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE DATABASE shop")
    node = site.proxy(server.url(database="postgres" if CONTROL else "shop"))
    node.console("PAUSE")
    server.sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'shop'")
    time.sleep(2)  # the operator types the next command
    reply = server.wire().query("CREATE DATABASE staging TEMPLATE shop")
    expect(reply.ok, f"the copy failed: {reply}")
    until(lambda: CONTROL or server.sql("SELECT FROM pg_stat_activity WHERE datname = 'shop'"))
    reply = server.wire().query("ALTER DATABASE shop RENAME TO old")
    expect(reply.ok, f"the renaming failed: {reply}")


main(case)
