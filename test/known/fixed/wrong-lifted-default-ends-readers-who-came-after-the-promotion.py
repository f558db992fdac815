"""After a promotion, a role's read-only default is lifted and nobody is ended; the readers that logged in under it still get backends.

Control: no client of that role stayed connected across the promotion.
"""

from rig import CONTROL, HOST, main, same, until


def case(site):
    old = site.postgres()
    old.sql("CREATE ROLE app LOGIN; ALTER ROLE app SET default_transaction_read_only = on")
    new = old.backup(standby=True).start()
    node = site.proxy(f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable")
    early = node.wire(user="postgres" if CONTROL else "app")
    old.stop()
    new.promote()
    until(lambda: node.ready() and "generation=2" in node.log().replace('":', "="))
    readers = [[target.wire(user="app") for _ in range(4)] for target in (new, node)]
    early.close()
    new.sql("ALTER ROLE app RESET default_transaction_read_only")
    same(*[[client.query("BEGIN; SELECT 1").gist for client in clients] for clients in readers])


main(case)
