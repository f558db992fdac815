"""A node keeps up to 200,000 names for each database, with no bound on their sum. So its memory grows with each database that has many.

Control: all statements go to one database, with the same names.

"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(fsync="off")
    server.sql(*(f"CREATE DATABASE d{n}" for n in range(8)))
    node, clients, sizes = site.proxy(server, env={"GOMEMLIMIT": "32MiB"}), [], []
    for n in range(8):
        clients.append(node.wire(database=f"d{0 if CONTROL else n}", timeout=120))
        for first in range(0, 10_000, 1000):
            clients[-1].query("SELECT FROM " + ", ".join(f"t{i}" for i in range(first, first + 1000)))
        sizes.append(node.megabytes())
    expect(sizes[7] < 1.3 * sizes[2], f"megabytes after each 10,000 names: {sizes}")
    return sizes


main(case)
