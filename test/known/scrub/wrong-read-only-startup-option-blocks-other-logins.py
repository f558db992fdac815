"""One client logs in with options=-c transaction_read_only=on, and other clients of its role are then refused at login.

Control: the option is default_transaction_read_only.
"""

from rig import CONTROL, Refused, Skip, main, same


def case(site):
    if site.version < 16:
        raise Skip("this server can reset transaction_read_only")
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN")
    node = site.proxy(server)
    name = "default_transaction_read_only" if CONTROL else "transaction_read_only"

    def visit(endpoint, **startup):
        try:
            return endpoint.wire("app", **startup).query("SHOW transaction_read_only").gist
        except Refused as refusal:
            return repr(refusal.args[0])

    def play(endpoint):
        endpoint.wire("app", options=f"-c {name}=on")
        return [visit(endpoint), visit(endpoint, timezone="UTC")]

    same(play(server), play(node), "the other clients' login and first statement")


main(case)
