"""A listener asks for its channels during a PAUSE, in which PostgreSQL restarts. The query succeeds with no row, and only then does the
session end. A direct session names its channels for as long as it lives.

Who meets it: a fault.
Control: PostgreSQL does not restart.
"""

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    listener, console = node.wire(), node.wire(database="pgcarpool")
    listener.must("LISTEN news")

    console.must("PAUSE")
    listener.send(Query("SELECT pg_listening_channels()"))
    until(lambda: any("waiting" in row for row in console.query("SHOW CLIENTS").rows))
    if not CONTROL:
        server.stop()
        server.start()
    console.must("RESUME")

    reply = listener.read()
    expect(reply.rows == [("news",)] or not (reply.ok or CONTROL), f"the listener's channels: {reply}")


main(case)
