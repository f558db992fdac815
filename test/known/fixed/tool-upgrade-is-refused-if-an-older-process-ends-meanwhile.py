"""With max-backends set, an older process ends while a further UPGRADE is starting. That waits 15 s and is refused: "a new process needs 4 of the 30, and the running ones cannot spare them", on an idle node.

Control: the older process ends before the UPGRADE.
"""

import os
import shutil

import rig
from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    binary, rig.PGCARPOOL = rig.PGCARPOOL, f"{site.dir}/pgcarpool"
    shutil.copy(binary, rig.PGCARPOOL)
    node = site.proxy(server, "--max-backends", 30)
    clients = [node.wire() for _ in range(20)]
    for client in clients:
        client.must("BEGIN; SELECT 1")
    node.console("UPGRADE")

    def leave():
        for client in clients:
            client.close()
        assert until(lambda: "has no clients left" in node.log(), 60)

    os.remove(rig.PGCARPOOL)
    site.write("pgcarpool", f'#!/bin/sh\n: >{site.dir}/begun\nuntil [ -e {site.dir}/go ]; do sleep 0.05; done\nexec {binary} "$@"\n')
    os.chmod(rig.PGCARPOOL, 0o755)
    if CONTROL:
        leave()
        assert until(lambda: len(node.console("SHOW VERSION")) == 1)
    console = node.wire(database="pgcarpool").send(Query("UPGRADE"))
    assert until(lambda: os.path.exists(f"{site.dir}/begun"), 60)
    if not CONTROL:
        leave()
    site.write("go", "")
    reply = console.read(timeout=90)
    expect(reply.ok, f"UPGRADE got {reply}")


main(case)
