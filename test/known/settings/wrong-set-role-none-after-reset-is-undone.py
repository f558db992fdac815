"""A client that gave a role at login sends RESET ROLE and then SET ROLE NONE in one transaction, and is back in that role after COMMIT.

Control: no RESET ROLE.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE acme", "CREATE ROLE app LOGIN IN ROLE acme")
    node = site.proxy(server)
    steps = ["BEGIN", *([] if CONTROL else ["RESET ROLE"]), "SET ROLE NONE", "COMMIT", "SELECT current_user"]

    def play(endpoint):
        return endpoint.sql(*steps, user="app", options="-c role=acme")

    same(play(server), play(node), "current_user")


main(case)
