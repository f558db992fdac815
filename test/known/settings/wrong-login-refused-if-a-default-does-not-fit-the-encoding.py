"""A role whose client_encoding is LATIN1 cannot log in to a database with a euro sign in a default setting: 57P03, as if it were down.

Control: the setting's value is EUR.
"""

from rig import CONTROL, Refused, main, same


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    server.sql("CREATE DATABASE shop", f"ALTER DATABASE shop SET app.currency = '{'EUR' if CONTROL else '€'}'")
    server.sql("CREATE ROLE legacy LOGIN", "ALTER ROLE legacy SET client_encoding = LATIN1")

    def log_in(endpoint):
        try:
            return endpoint.sql("SHOW client_encoding", user="legacy", database="shop")
        except Refused as refusal:
            return repr(refusal.args[0])

    if (direct := log_in(server)) != [("LATIN1",)]:
        raise RuntimeError(f"directly: {direct}")
    same(direct, log_in(node))


main(case)
