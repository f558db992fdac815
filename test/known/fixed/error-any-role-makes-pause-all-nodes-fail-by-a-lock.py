"""A role with no rights reads the order for all nodes in pg_db_role_setting, and takes the advisory lock by which nodes say that they have obeyed.
The nodes pause, but cannot say so, and never try again. `PAUSE ALL NODES` waits 15 s and fails with 55000, naming nodes that have obeyed.
The order stands, so all clients are held, and a switchover that goes by the answer does not begin. The role can do so at each order.

Control: the role takes a lock with another key.
Found by a model testing rights and shared backends.
"""

import threading

from rig import CONTROL, expect, main, until

TAKE = f"""SELECT pg_try_advisory_lock({1 if CONTROL else 1885823842}, (split_part(s, ' ', 5)::int8 % 2147483648)::int4)
FROM pg_db_role_setting, unnest(setconfig) s WHERE s LIKE 'application_name=pgcarpool paused true%'"""


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE guest LOGIN")
    nodes = [site.proxy(server) for _ in range(3)]
    guest = server.wire(user="guest")
    threading.Thread(target=lambda: until(lambda: guest.must(TAKE), 10, step=0.001), daemon=True).start()
    answer = nodes[0].wire(database="pgcarpool").query("PAUSE ALL NODES", timeout=40)
    paused = ["paused" in node.get("/readyz")[1] for node in nodes]
    expect(answer.ok or not all(paused), f"all three nodes are paused, and the console says {answer}")


main(case)
