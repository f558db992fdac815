"""While the URL's database is dropped or renamed, nobody can open the console, so a paused node cannot be resumed for its other databases.

The operator pauses the node, and drops the database that `upstream` names, to restore it. The node is ready, and runs its own
queries in `postgres`. But each console login gets 3D000 "database "shop" does not exist", so `psql -c RESUME` fails until the restore has made it again.

Who meets it: a restore or swap of the URL's database. It shows on f9b920d too.
Control: another database is dropped.
"""

from rig import CONTROL, Bug, Refused, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE DATABASE shop", "CREATE DATABASE other")
    node = site.proxy(server.url(database="shop"))
    node.console("PAUSE")
    server.sql(f"DROP DATABASE {'other' if CONTROL else 'shop'} WITH (FORCE)")
    until(node.ready)
    try:
        node.console("RESUME")
    except Refused as refusal:
        raise Bug(f"the console refuses its admin, while /readyz is {node.get('/readyz')[0]}: {refusal}") from None


main(case)
