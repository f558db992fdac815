"""With a schema for each of 2,000 tenants, a node runs 200 to 600 plain reads a second, where the server does 15,000 to 40,000.

It is no brief warming: it lasts until each backend has met each schema, which for 16 backends is 32,000 slow transactions, and each new backend begins again.
In one run the rate was 1,100 after 150 s, with 31,102 checks refuted.
It makes no difference whether the schema is written out or set in search_path, or whether the tables' names differ. The same 2,000 tables in one schema
reach thousands a second within seconds. The case compares the last of 15 seconds with a direct run.

Who meets it: plain use: a schema for each tenant, after each start, upgrade or failover, and whenever idle backends have been closed.
Control: the tables are in one schema.
"""

import re
import subprocess

from rig import CONTROL, PGBIN, expect, main

TENANTS = 2000


def case(site):
    server = site.postgres(fsync="off", shared_buffers="128MB")
    table = "public.users_{}" if CONTROL else "tenant_{}.users"
    for first in range(0, TENANTS, 100):
        server.sql(";".join(f"CREATE SCHEMA tenant_{n}; CREATE TABLE {table.format(n)} (id int PRIMARY KEY)" for n in range(first, first + 100)))
    server.sql("ANALYZE")
    script = site.write("read.sql", f"\\set n random(0, {TENANTS - 1})\nBEGIN;\nSELECT * FROM {table.format(':n')} WHERE id = 1;\nCOMMIT;\n")

    def rate(endpoint, seconds):
        run = [f"{PGBIN}/pgbench", "-n", "-f", script, "-c", "16", "-j", "2", "-P", "1", "-T", str(seconds), endpoint.url()]
        progress = subprocess.run(run, capture_output=True, text=True, check=True).stderr
        return max(map(float, re.findall(r"([\d.]+) tps", progress)[-3:]))

    direct, proxied = rate(server, 5), rate(site.proxy(server), 15)
    found = f"{proxied:.0f} transactions a second through a node after 15 s, and {direct:.0f} directly"
    expect(proxied > direct / 10, found)
    return found


main(case)
