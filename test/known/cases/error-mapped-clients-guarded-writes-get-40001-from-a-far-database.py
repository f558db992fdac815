"""With the database 15 ms away, a large share of the last-writer-wins updates of clients under role-map get 40001 as late. The node is almost idle,
nothing is paused or stalls, and each client has rows of its own. Other clients' are not refused.

Cause: likely the check of membership ahead of each request, which takes one or two round trips and counts as a hold; past 10 ms, any write with unknown rivals
can then overtake it. That is not proved.
Shows by chance.
Control: no role-map.
Found by a model testing the start of a request under role-map.
"""

import concurrent.futures
import time

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE ROLE app LOGIN", "CREATE ROLE v1 LOGIN IN ROLE app")
    server.sql(
        "CREATE TABLE state (k int PRIMARY KEY, owner int, at timestamptz); INSERT INTO state SELECT k, k, now() FROM generate_series(0, 9) k",
        "GRANT ALL ON state TO app, v1",
    )
    link = site.relay(server)
    node = site.proxy(link, *([] if CONTROL else ["--role-map", "v*=app"]))
    link.inspect = lambda direction, _: direction == "up" or not time.sleep(0.015)

    def write(owner):
        client, codes = node.wire("v1"), []
        for _ in range(60):
            codes.append(client.query(f"UPDATE state SET at = now() WHERE owner = {owner} AND at < now()").code)
            time.sleep(0.03)
        return codes[20:]

    codes = [code for some in concurrent.futures.ThreadPoolExecutor(6).map(write, range(6)) for code in some]
    expect(codes.count("40001") < len(codes) / 10, f"{codes.count('40001')} of {len(codes)} got 40001")
    return f"{codes.count('40001')} of {len(codes)} got 40001"


main(case)
