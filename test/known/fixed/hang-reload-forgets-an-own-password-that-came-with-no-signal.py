"""A RELOAD with the proxy's next password forgets the one that works, if that had come with no signal. The node goes down at the next restart.

The proxy's own password is rotated once as the manual allows: the file and the role change, with no signal. At the next rotation the file
changes first, and the node is reloaded, perhaps for another setting. Before the role is changed, the node's own backend ends, here by a
restart of the server. The node tries the password from its start and the future one, but not the one in force. It stays unready,
and refuses all logins, until the role is changed.

Control: the first rotation is followed by a RELOAD too.
"""

import signal

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres(hba="host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n")
    server.sql("CREATE ROLE proxy LOGIN PASSWORD 'first'")
    node = site.proxy(server.url("proxy"), "--upstream-password-file", site.write("password", "first"))

    def reload():
        before = node.log().count("msg=reloaded")
        node.signal(signal.SIGHUP)
        assert until(lambda: node.log().count("msg=reloaded") > before, 60)

    def outlives_restart(generation):
        server.stop()
        server.start()
        return until(lambda: f"pgcarpool_primary_generation {generation}" in node.get("/metrics")[1] and node.ready(), 60)

    server.sql("ALTER ROLE proxy PASSWORD 'second'")
    site.write("password", "second")
    if CONTROL:
        reload()
    if not outlives_restart(2):
        raise RuntimeError("the first rotation failed")
    site.write("password", "third")
    reload()
    expect(outlives_restart(3), f"the password that the node was using still works, but: {node.get('/readyz')[1]}")


main(case)
