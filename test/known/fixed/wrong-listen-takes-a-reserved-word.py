"""`LISTEN user` and `UNLISTEN order` succeed through a node. Directly they get 42601, since those words are reserved.

Who meets it: plain use, with little harm: the code fails only when it is later run directly.
Control: the names are quoted.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    statements = ('LISTEN "user"', 'UNLISTEN "order"') if CONTROL else ("LISTEN user", "UNLISTEN order")

    def answers(endpoint):
        client = endpoint.wire()
        return [client.query(sql).gist for sql in statements]

    same(answers(server), answers(site.proxy(server)))


main(case)
