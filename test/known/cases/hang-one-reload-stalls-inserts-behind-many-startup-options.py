"""600 clients each have startup options of their own, and the server reloads once; a merged insert of a client with no options waits for seconds.

Control: no reload.
"""

from rig import *


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE TABLE t (n int)")
    node, insert = site.proxy(server, "--max-backends", "24"), Query("INSERT INTO t VALUES (1)")
    plain, crowd = node.wire(), [node.wire(lock_timeout=100000 + i) for i in range(600)]

    def round(reload):
        if reload:
            server.sql("SELECT pg_reload_conf()")
        time.sleep(1.5)
        [client.send(insert) for client in crowd]
        time.sleep(0.2)
        began, reply = time.monotonic(), plain.send(insert).read(timeout=40)
        took = time.monotonic() - began
        if not reply.ok or not all(client.read(timeout=40).ok for client in crowd):
            raise RuntimeError(reply)
        return took

    before, after = min(round(False), round(False)), round(not CONTROL)
    expect(after < 0.5, f"the insert took {after:.2f} s, and {before:.3f} s before the reload")
    return f"{after:.3f} s"


main(case)
