"""On PostgreSQL 15 a paused node's half-sent flush holds a key. A row of the same login waits for it on another node, whose client has run
SET SESSION AUTHORIZATION; that node never ends the flush, where it should after 5 s.

Control: SET ROLE.
"""

import signal
import threading
import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, Skip, expect, main

INSERT = "INSERT INTO t (k) VALUES ($1)"


def case(site):
    if site.version >= 17:
        raise Skip("the server ends it")
    server = site.postgres()
    server.sql("CREATE ROLE writer", "CREATE TABLE t (k text UNIQUE)", "GRANT ALL ON t TO writer")
    relay = site.relay(server)
    paused, other = site.proxy(relay, "--max-backends", 8), site.proxy(server, "--max-backends", 24)
    first, second = paused.wire(), other.wire()
    for n, client in enumerate((first, second)):
        client.must("SET ROLE writer" if CONTROL else "SET SESSION AUTHORIZATION writer")
        assert all(client.execute(INSERT, f"{n}-{i}").ok for i in range(4))
    held = threading.Event()

    def withhold_sync(direction, data):
        if direction == "up" and b"STUCK" in data:
            threading.current_thread()._args[1].sendall(data[: -len(SYNC)])
            held.set()
            time.sleep(100)
        return True

    relay.inspect = withhold_sync
    first.send(Parse(INSERT), Bind("STUCK"), Execute(), SYNC)
    assert held.wait(10)
    paused.signal(signal.SIGSTOP)
    time.sleep(0.5)
    reply = second.execute(INSERT, "STUCK", timeout=20)
    expect(reply.ok, f"after 20 s: {reply}")


main(case)
