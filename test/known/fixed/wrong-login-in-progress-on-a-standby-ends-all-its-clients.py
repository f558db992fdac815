"""On 18 and later, somebody is in the middle of a login to a standby, after the machine's process IDs have wrapped round. The node takes
the standby for one that has crashed, and ends all its clients with 57P01.
Who meets it: any standby upstream on a host whose process IDs have wrapped. The node's own logins can do it.
Control: no login is in progress.
"""

import socket
import struct
import threading

from rig import CONTROL, HOST, Refused, Skip, expect, main, until


def use_ids_until(wanted):
    while True:
        thread = threading.Thread()
        thread.start()
        if wanted(thread.native_id):
            return


def case(site):
    if int(open("/proc/sys/kernel/pid_max").read()) > 65536:
        raise Skip("process IDs take too long to wrap")
    primary = site.postgres(hba="host all slow 127.0.0.1/32 scram-sha-256\nhost all all 127.0.0.1/32 trust\nhost replication all 127.0.0.1/32 trust\n")
    standby = primary.backup(standby=True)
    use_ids_until(lambda pid: 22000 < pid < 30000)
    standby.start()
    startup = int(standby.value("SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'"))
    node = site.proxy(
        primary, "--config", site.write("node.toml", f'[upstreams.reads]\nupstream = "{standby.url()}"\nstandby = true\ndatabases = ["reads=postgres"]\n')
    )
    assert until(lambda: node.get("/readyz/reads")[0] == 200)
    reader = node.wire(database="reads")
    reader.must("SELECT 1")
    use_ids_until(lambda pid: pid < startup - 8000)
    if not CONTROL:
        slow, body = socket.create_connection((HOST, standby.port)), b"user\0slow\0database\0postgres\0\0"
        slow.sendall(struct.pack("!ii", len(body) + 8, 3 << 16) + body)
        assert slow.recv(1) == b"R"
    others = []
    try:
        for _ in range(4):  # each needs a new backend
            others.append(node.wire(database="reads"))
            others[-1].must("BEGIN; SELECT 1")
    except Refused as refusal:
        expect(False, f"a new reader got {refusal}")
    reply = reader.query("SELECT 1")
    expect(reply.ok, f"the standby never stopped, but its idle reader got {reply}")


main(case)
