"""A CDC consumer freezes. The server ends its WAL sender and frees the slot, but the node refuses its successor with 53300.

The node keeps counting the ended connection towards the quarter of max-backends for as long as the frozen process has its socket.
client-stall-timeout does not apply, and the console can neither show nor KILL it. Meanwhile the slot holds the log back.

Who meets it: an ordinary fault, on a node with max-backends whose replication connections take their quarter.
Control: the consumer is killed, and not stopped.
"""

import signal
import subprocess

from rig import CONTROL, PGBIN, Refused, expect, main, until


def case(site):
    server = site.postgres(fsync="off", wal_level="logical", wal_sender_timeout="10s")
    server.sql("CREATE TABLE history (payload text)", "SELECT pg_create_logical_replication_slot('cdc', 'test_decoding')")
    node = site.proxy(server, "--max-backends", 8, "--client-stall-timeout", "5s")
    node.wire(replication="database")
    active = lambda: server.sql("SELECT FROM pg_replication_slots WHERE active")
    consumer = site.spawn([f"{PGBIN}/pg_recvlogical", "-d", node.url(), "-S", "cdc", "--start", "-n", "-f", "-"], stdout=subprocess.DEVNULL)
    assert until(active)
    consumer.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    server.sql("INSERT INTO history SELECT repeat('x', 1000) FROM generate_series(1, 60000)")
    assert until(lambda: not active(), 40)

    refusals = []

    def successor():
        try:
            return node.wire(replication="database")
        except Refused as refusal:
            refusals.append(refusal.args[0])

    expect(until(successor, 20, 1), f"20 s after the server has ended the old consumer, its successor still gets {refusals[-1:]}")


main(case)
