"""A large batch with a conflict clause first tries that clause on no rows. A statement trigger is created just then, and the answer takes over half a second.
The node gave that flush up and committed it, so the trigger fired once more than there were inserts.

Control: the answer is not late.
"""

import itertools
import time

from rig import CONTROL, FLUSH, SYNC, Bind, Execute, Parse, Skip, main, same

ROWS, INSERT = 180, "INSERT INTO t VALUES ($1) ON CONFLICT DO NOTHING"


def case(site):
    server = site.postgres(fsync="off", autovacuum="off")
    server.sql(
        "CREATE TABLE t (k int PRIMARY KEY); CREATE TABLE fired ()",
        "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO fired DEFAULT VALUES; RETURN NULL; END'",
    )
    relay = site.relay(server)
    node = site.proxy(relay)
    clients, keys, sent, holds, earlier = [node.wire() for _ in range(ROWS)], itertools.count(), [0], itertools.count(), []

    def hold(direction, data):
        if direction == "up":
            # A flush close behind another has no early check of its table. On a slow machine any other must do.
            close = time.monotonic() - sent[-1] < 0.006 or wave > 40
            sent.append(time.monotonic())
            if close and wave > 8 and data.endswith(FLUSH) and next(holds) == 0:
                earlier.append(int(server.value("CREATE TRIGGER note AFTER INSERT ON t EXECUTE FUNCTION note(); SELECT count(*) FROM t")))
                time.sleep(0 if CONTROL else 0.6)
        return True

    for wave in range(80):
        relay.inspect = hold
        if wave > 40:
            node.console("PAUSE")
        for client in clients:
            client.send(Parse(INSERT), Bind(next(keys).to_bytes(4, "big"), formats=[1]), Execute(), SYNC)
        if wave > 40:
            node.await_writes((wave + 1) * ROWS)
            node.console("RESUME")
        assert all(client.read().ok for client in clients)
        if earlier:
            return same((wave + 1) * ROWS - earlier[0], int(server.value("SELECT count(*) FROM fired")), "firings")
    raise Skip("the machine is too slow for a flush to take a second round trip")


main(case)
