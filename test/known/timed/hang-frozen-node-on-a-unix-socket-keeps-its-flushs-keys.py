"""A node that reaches the server by a Unix socket is frozen during a flush. The batch's keys then stay locked for good, for other nodes too.

The batch's replies together exceed the socket's buffer of about 200 KB, so the server blocks in its write, ahead of the commit. Each
client's own reply has 30 KB, so a frozen direct client would hold nothing. Over TCP, tcp_user_timeout ends such a flush after 10 s.

Control: the node uses TCP.
Found by a model testing the core with frozen nodes.
"""

import signal
import time

from rig import CONTROL, HOST, SYNC, Bind, Execute, Parse, expect, main, until

UPDATE = "UPDATE docs SET views = views + 1 WHERE id = $1 RETURNING body"
WRITING = "SELECT wait_event FROM pg_stat_activity WHERE application_name = 'pgcarpool flush' AND backend_xid IS NOT NULL"


def case(site):
    server = site.postgres()
    server.stop()
    server.configure(unix_socket_directories=server.home)
    server.start().sql(
        """CREATE TABLE docs (id int PRIMARY KEY, views int, body text);
        INSERT INTO docs SELECT id, 0, repeat('x', 30000) FROM generate_series(1, 60) id"""
    )
    upstream = server.url() if CONTROL else f"postgres:///postgres?user=postgres&host={server.home}&port={server.port}"
    rules = site.write("hba", f"host all all {HOST}/32 trust\nhost pgcarpool all {HOST}/32 trust\n")  # the rig knows no passwords
    node, rival, watcher = site.proxy(upstream, "--hba-file", rules), site.proxy(server).wire(), server.wire()
    site.defer(lambda: node.signal(signal.SIGCONT))
    clients, console = [node.wire() for _ in range(60)], node.wire(database="pgcarpool")

    for attempt in range(20):
        console.must("PAUSE")  # only so that the rows leave together
        for key, client in enumerate(clients, 1):
            client.send(Parse(UPDATE), Bind(key), Execute(), SYNC)
        time.sleep(0.05)
        console.must("RESUME")
        if attempt > 2:
            until(lambda: watcher.must(WRITING), 0.3, 0)
            node.signal(signal.SIGSTOP)
            time.sleep(0.3)
            if ("ClientWrite",) in watcher.must(WRITING):
                held = watcher.must("SELECT id FROM docs EXCEPT SELECT id FROM (SELECT id FROM docs FOR UPDATE SKIP LOCKED) free")
                reply = rival.execute(UPDATE, held[0][0], timeout=25)
                return expect(reply.ok, f"{len(held)} keys are locked, and after 25 s another node's update of one is {reply.end}: {watcher.must(WRITING)}")
            node.signal(signal.SIGCONT)
        assert all(client.read().ok for client in clients)
    if not CONTROL:
        raise RuntimeError("no flush was caught while it answered")


main(case)
