"""A node is upgraded from the release, whose process stays for a client, and then once more. On a console connection from between the two upgrades,
about every second PAUSE ALL NODES or RESUME ALL NODES fails with 57014 "another order for all nodes has followed", though nobody has given one. Some take a minute.
Needs the release's program in PGCARPOOL_OLD. With the release throughout, all succeed.

Control: the first process is of the new version too.
Found by a model testing the fixes for pauses.
"""

import contextlib
import os

import rig
from rig import CONTROL, Skip, expect, main

NEW, OLD = rig.PGCARPOOL, os.environ.get("PGCARPOOL_OLD", "")


def case(site):
    if not os.path.exists(OLD):
        raise Skip("PGCARPOOL_OLD does not name the program of 0.4.0")
    server = site.postgres(fsync="off")
    program = rig.PGCARPOOL = f"{site.dir}/program"
    os.symlink(NEW if CONTROL else OLD, program)

    def end_successors():  # they are this case's own, by the path of their program
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError), open(f"/proc/{pid}/cmdline") as file:
                if file.read().startswith(program + "\0"):
                    os.kill(int(pid), 9)

    site.defer(end_successors)
    node = site.proxy(server)
    clients = [node.wire()]
    os.unlink(program)
    os.symlink(NEW, program)
    node.console("UPGRADE")
    console = node.wire(database="pgcarpool", timeout=25)
    clients.append(node.wire())
    node.console("UPGRADE")
    for command in ["PAUSE ALL NODES", "RESUME ALL NODES"] * 6:
        reply = console.query(command)
        expect(reply.ok, f"{command} gave {reply}")


main(case)
