"""The primary stalls for 25 s just behind a commit. Nothing fails or breaks, but the client gets 08007 and is disconnected.

A commit that needs a barrier, here for a row that DO NOTHING has skipped, is answered only after the node's own commit. While
the server stalls the node gives up on that once a login of its own has lasted connect-timeout. A statement that is still under
way waits for as long as the stall lasts, and a direct client has had its success already. The campaign met it 12 times in 8 long stalls,
with plain inserts, a COPY and a SELECT, since a commit whose check has not passed needs a barrier too.

Who meets it: an ordinary fault: a stall of over 10 to 25 s, as of a disk or a paused machine. Under load some commit is at that point.
Control: the stall begins just before the COMMIT reaches the server, and lasts as long.
"""

import os
import signal
import subprocess
import threading

from rig import CONTROL, Query, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE tags (name text PRIMARY KEY); CREATE TABLE orders (id int); INSERT INTO tags VALUES ('new')")
    link = site.relay(server)
    node = site.proxy(link)
    client, stalled, stopped = node.wire(), threading.Event(), []

    def resume():
        for pid in stopped:
            os.kill(pid, signal.SIGCONT)

    def inspect(direction, data):
        if b"COMMIT\0" in data and direction == ("up" if CONTROL else "down") and not stalled.is_set():
            with open(f"{server.data}/postmaster.pid") as file:
                postmaster = file.readline().strip()
            children = subprocess.check_output(["ps", "-o", "pid=", "--ppid", postmaster], text=True)
            for pid in map(int, [postmaster, *children.split()]):
                stopped.append(pid)
                os.kill(pid, signal.SIGSTOP)
            stalled.set()
        return True

    site.defer(resume)
    work = ["BEGIN", "INSERT INTO orders VALUES (1)", "INSERT INTO tags VALUES ('new') ON CONFLICT DO NOTHING"]
    for statement in [*work, "ROLLBACK"] * 10 + work:  # a new backend would first be asked more, and that would wait
        client.must(statement)
    link.inspect = inspect
    client.send(Query("COMMIT"))
    if not stalled.wait(15):
        raise RuntimeError("the server was not stalled")
    reply = client.read(timeout=25)  # the length of the stall
    resume()
    if reply.end == "silent":
        reply = client.read()
    expect(reply.ok, f"no backend or link has failed, {server.value('SELECT count(*) FROM orders')} order is stored, and the COMMIT got {reply}")


main(case)
