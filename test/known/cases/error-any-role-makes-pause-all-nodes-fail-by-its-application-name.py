"""A direct session of a role without any right calls itself as a node's stand-in does. PAUSE ALL NODES then fails with 55000 after 15 s, each time, although
the only node has paused.

Control: the session has another name.
Cause: pendingSQL in internal/upstream/orders/give.go counts any backend whose name begins with standInPrefix, of whatever role.
Fix to consider: put the proxy's role and a proof that only its nodes can make in that name.
Found by a model testing the fixes for pauses.
"""

import zlib

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE ROLE guest LOGIN")
    node = site.proxy(server)
    guest = server.wire("guest", application_name="psql" if CONTROL else f"pgcarpool standing in x {zlib.crc32(b'postgres'):08x}")
    reply = node.wire(database="pgcarpool").query("PAUSE ALL NODES", timeout=50)
    guest.close()
    expect(reply.ok, f"PAUSE ALL NODES gave {reply}")


main(case)
