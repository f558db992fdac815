"""A copy is worked on beside the running primary until it is ahead in every counter, and takes the primary's place.
That looks like a crash, a restart or a failover of the primary, so the client stays connected, and its row is gone.

Control: the copy is not worked on.
"""

import pathlib
import subprocess

from rig import CONTROL, Server, expect, main, until

WAYS = (  # how the copy is made, how both stop, whether it is promoted, and track_commit_timestamp
    ("hot", "immediate", False, "off"),
    ("hot", "immediate", False, "on"),
    ("hot", "immediate", True, "off"),
    ("cold", "fast", False, "off"),
)


def copy_of(site, primary, kind):
    if kind == "hot":
        return primary.backup()
    primary.stop()
    copy = Server(site)
    subprocess.run(["cp", "-a", primary.data, copy.data], check=True)
    copy.configure()
    primary.start()
    return copy


def attempt(site, kind, stop, promoted, tracked):
    primary = site.postgres(autovacuum="off", fsync="off", track_commit_timestamp=tracked)
    primary.sql("CREATE TABLE t (v text)")
    copy, node = copy_of(site, primary, kind).start(), site.proxy(primary)
    client = node.wire()
    client.must("INSERT INTO t VALUES ('mine')")
    primary.await_check()
    for _ in range(0 if CONTROL else 50):
        copy.sql(*["INSERT INTO t VALUES ('a test')"] * 40)
    copy.sql("CHECKPOINT" if CONTROL else "SELECT pg_switch_wal()", "CHECKPOINT")
    primary.stop(stop)
    copy.stop(stop)
    copy.port = primary.port
    copy.configure()
    if promoted:
        pathlib.Path(copy.data, "standby.signal").touch()
    copy.start()
    if promoted:
        assert until(lambda: "standby" in node.get("/readyz")[1], 60)
        copy.promote()
    assert until(lambda: len(node.taken()) == 2 and node.ready(), 60)
    expect(not client.query("TABLE t").ok, f"the client has outlived its row, with {kind, stop, promoted, tracked}")


def case(site):
    for way in WAYS:
        attempt(site, *way)


main(case)
