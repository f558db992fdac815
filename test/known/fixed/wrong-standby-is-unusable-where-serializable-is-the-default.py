"""No client can log in to a standby upstream if its database defaults to SERIALIZABLE, not even one that asks for REPEATABLE READ at login.

A standby refuses serializable transactions, and it inherits ALTER DATABASE and ALTER ROLE from the primary. So such applications choose a lower level for
their reads, as the server's hint tells them to, and directly that works. Through a node each login gets 57P03, "cannot reach a usable database".
If the default is in postgresql.conf, the upstream never becomes ready. From https://github.com/ubicloud/ubicloud/issues/5433.

Who meets it: plain use, for an application that runs serializable and reads from standbys.
Control: the default is REPEATABLE READ.
"""

from rig import CONTROL, Refused, main, same, until


def case(site):
    primary = site.postgres()
    level = "repeatable read" if CONTROL else "serializable"
    primary.sql("CREATE DATABASE shop", f"ALTER DATABASE shop SET default_transaction_isolation = '{level}'")
    primary.sql("CREATE TABLE prices AS SELECT 42 AS n", database="shop")
    standby = primary.backup(standby=True).start()
    config = site.write("node.toml", f'[upstreams.reads]\nupstream = "{standby.url()}"\nstandby = true\ndatabases = ["replica=shop"]\n')
    node = site.proxy(primary, "--config", config)
    until(lambda: node.get("/readyz/reads")[0] == 200)

    def read(endpoint, database):
        try:
            return endpoint.sql("SELECT n FROM prices", database=database, options=r"-c default_transaction_isolation=repeatable\ read")
        except Refused as refusal:
            return refusal.args[0]

    same(read(standby, "shop"), read(node, "replica"), "a read at REPEATABLE READ")


main(case)
