"""Devices under role-map report every 1.8 s, under a key of the device and a timestamp(0) that defaults to now(), with DO NOTHING.
The database stalls for under four seconds. All the readings of that time then get one now(), and all but one of each device get INSERT 0 0 and no error.
Without role-map each keeps its time of arrival, and all are stored.

With STALL=own only the node's own backends are stopped, and with STALL=lock pg_auth_members is locked, as by VACUUM FULL. A direct client then loses nothing either.

Control: no role-map.
Found by a model testing role-map under faults.
"""

import os
import signal
import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

INSERT = "INSERT INTO reading (device, value) VALUES ($1, $2) ON CONFLICT DO NOTHING"
DEVICES, STALL = range(1, 4), os.environ.get("STALL", "link")


def stall(site, server, link):
    """Returns what ends it."""
    if STALL == "link":
        link.up.clear()
        return link.up.set
    if STALL == "lock":
        holder = server.wire()
        holder.must("BEGIN; LOCK pg_auth_members")
        return holder.close
    pids = [
        int(pid)
        for (pid,) in server.sql(
            "SELECT pid FROM pg_stat_activity WHERE usename = 'postgres' AND backend_type = 'client backend' AND application_name <> 'case'",
            application_name="case",
        )
    ]

    def wake():
        for pid in pids:
            os.kill(pid, signal.SIGCONT)

    site.defer(wake)
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    return wake


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE ROLE app LOGIN", "CREATE ROLE v1 LOGIN IN ROLE app")
    server.sql("CREATE TABLE reading (device int, at timestamp(0) DEFAULT now(), value int, PRIMARY KEY (device, at))", "GRANT ALL ON reading TO app")
    link = site.relay(server)
    node = site.proxy(link, *([] if CONTROL else ["--role-map", "v*=app"]))
    idle, busy = [node.wire("v1") for _ in range(3 * len(DEVICES))], []
    node.await_merge(lambda: idle[0].execute(INSERT, 0, 0))
    end = stall(site, server, link)
    for value in range(3):
        time.sleep(1.8 * bool(value))
        busy += [idle.pop().send(Parse(INSERT), Bind(device, value), Execute(), SYNC) for device in DEVICES]
    time.sleep(0.1)
    end()
    replies = [client.read() for client in busy]
    skipped = sum(reply.tags == ["INSERT 0 0"] for reply in replies)
    note = f"of {len(busy)} readings {skipped} were skipped in silence, and {sum(not reply.ok for reply in replies)} got an error"
    expect(not skipped, note)
    return note


main(case)
