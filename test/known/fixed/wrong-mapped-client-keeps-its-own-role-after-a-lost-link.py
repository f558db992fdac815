"""A link breaks while a node finds out whether role-map applies to a client. That counted as a no, and the client ran as its own role for life.

It must be mapped, or refused. Control: the link holds.
"""

from rig import CONTROL, Refused, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN", "CREATE ROLE pod LOGIN IN ROLE app")
    for sign in b"user\0app\0", b"ORDINALITY p (role, backend, database, n)":
        relay, broken = site.relay(server), []

        def inspect(direction, data, sign=sign, broken=broken):
            if sign in data and not CONTROL:
                broken.append(data)
                return False
            return True

        node = site.proxy(relay, "--role-map=pod=app")
        relay.inspect = inspect
        try:
            role = node.wire("pod").must("SELECT current_user")
            expect(role == [("app",)], f"with a break at {sign}, the client runs as {role}")
        except Refused as refusal:
            expect(not CONTROL and refusal.args[0].code == "57P03", f"with a break at {sign}, it got {refusal}")
        assert broken or CONTROL


main(case)
