"""A plain insert that is a duplicate under a key with a rounded time is confirmed, and stored under a later second. The true row of that second is then refused.

The key allows one reading for each device and second. The duplicate waits for its rival's transaction, and directly gets 23505 when that
commits. Through the node it does meet 23505, with its time of arrival. But it is then run again with a new now(), and so gets past the key.
It needs no fault. Two duplicates that are held in a PAUSE are both stored too, one with its time of arrival and one with that of RESUME.

Control: the time is sent as a parameter.
Found by a model testing the core's blocked rows.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same, until

INSERT = "INSERT INTO readings (device, note, at) VALUES ($1, $2, to_timestamp($3))" if CONTROL else "INSERT INTO readings (device, note) VALUES ($1, $2)"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE readings (device int, note text, at timestamptz DEFAULT date_trunc('second', now()), PRIMARY KEY (device, at))")
    node = site.proxy(server)

    def send(client, device, note):
        return client.send(Parse(INSERT), Bind(device, note, *([int(time.time())] if CONTROL else [])), Execute(), SYNC)

    def next_second():
        time.sleep(1.02 - time.time() % 1)

    def play(endpoint, device):
        client, other, rival = endpoint.wire(), endpoint.wire(), server.wire()
        for warm in range(1, 4):
            assert send(client, device + warm, "warm").read().ok
        next_second()
        rival.must("BEGIN")
        assert send(rival, device, "first").read().ok
        send(client, device, "duplicate")
        assert until(lambda: server.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND now() - query_start > '0.6s'"))
        next_second()
        rival.must("COMMIT")
        codes = client.read().code, send(other, device, "next").read().code
        return codes, server.sql(f"SELECT note FROM readings WHERE device = {device} ORDER BY at")

    same(play(server, 10), play(node, 20), "the errors of the duplicate and of the next second's reading, and the rows")


main(case)
