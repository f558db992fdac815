"""A function lets the last writer win without a WHERE for it: SET value = CASE WHEN at < now() THEN .. ELSE value END, at = greatest(at, now()). While its calls
are few, a node refuses those that a PAUSE has held with 40001, as it promises. Once they are busy they go solo, and then nothing is refused: they run with a
late time, and overwrite the newer states that were confirmed meanwhile.

Control: the statement is not busy before the pause, so it does not go solo.
Found by a model testing merged writes.
"""

import signal
import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

DEVICES = 40
REPORT = "SELECT report($1, $2)"
CODE = [
    """CREATE FUNCTION report(p_device int, p_value text) RETURNS void LANGUAGE plpgsql AS $$BEGIN
    UPDATE state SET value = CASE WHEN at < now() THEN p_value ELSE value END, at = greatest(at, now()) WHERE device = p_device; END$$"""
]


def attempt(site, server):
    """Returns how many devices end with the older state."""
    node = site.proxy(server)
    clients = [node.wire() for _ in range(DEVICES)]

    def send(value):
        for device, client in enumerate(clients):
            client.send(Parse(REPORT), Bind(device, value), Execute(), SYNC)

    for _ in range(0 if CONTROL else 40):  # the statement is busy
        node.signal(signal.SIGSTOP)
        send("warm")
        node.signal(signal.SIGCONT)
        replies = [client.read() for client in clients]
        assert all(reply.ok or reply.code == "40001" for reply in replies), replies
        if node.count("pgcarpool_solo") >= DEVICES:
            break
    clients[0].execute(REPORT, 0, "warm")
    node.console("PAUSE")
    send("older")
    time.sleep(1.2)
    newer = server.wire()
    for device in range(DEVICES):
        assert newer.execute(REPORT, device, "newer").ok
    node.console("RESUME")
    replies = [client.read() for client in clients]
    assert all(reply.ok or reply.code == "40001" for reply in replies), replies
    node.process.kill()
    return int(server.value("SELECT count(*) FROM state WHERE value = 'older'"))


def case(site):
    server = site.postgres(fsync="off")
    server.sql(
        "CREATE TABLE state (device int PRIMARY KEY, value text, at timestamptz)",
        f"INSERT INTO state SELECT generate_series(0, {DEVICES}), 'first', '2020-01-01'",
        *CODE,
    )
    for _ in range(4):  # a node tries solo rows only now and then
        lost = attempt(site, server)
        expect(lost == 0, f"{lost} of {DEVICES} devices end with a state that was sent 1.2 s before their newest confirmed one")


main(case)
