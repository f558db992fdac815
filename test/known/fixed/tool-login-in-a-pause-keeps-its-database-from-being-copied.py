"""A client without a password that logs in during a PAUSE leaves a backend open for the whole pause, so its database cannot be copied or renamed.

Who meets it: trusted local clients, as in development and CI, with a pool that connects during the pause. Mild. A REGRESSION: 30c8bcd7 is right.
Control: the client logs in before the PAUSE.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN", "CREATE DATABASE shop")
    node = site.proxy(server, env={"XDG_STATE_HOME": f"{site.dir}/state"})
    client = CONTROL and node.wire("app", "shop")
    node.console("PAUSE")
    client = client or node.wire("app", "shop")
    reply = server.wire().query("CREATE DATABASE copy TEMPLATE shop")
    expect(reply.ok, f"the copy failed: {reply}")


main(case)
