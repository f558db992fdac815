"""The node's host rules are reloaded so that they reject the console. New console logins are refused, but an open one goes on, and can PAUSE the node.

Who meets it: an ordinary operation.
Control: the role gets NOLOGIN as well.
"""

import signal

from rig import CONTROL, Refused, expect, main, until


def case(site):
    server = site.postgres()
    node = site.proxy(server, "--hba-file", site.write("rules", "host all all all trust\n"))
    console = node.wire(database="pgcarpool")
    site.write("rules", "host pgcarpool all all reject\nhost all all all trust\n")
    node.signal(signal.SIGHUP)

    def refused():
        try:
            node.wire(database="pgcarpool").close()
        except Refused:
            return True

    assert until(refused)
    if CONTROL:
        server.sql("ALTER ROLE postgres NOLOGIN")
    expect(not console.query("PAUSE").ok, "a console whose login is refused has paused the node")


main(case)
