"""Writes pass through, although nothing rounds the time in their key, or their key has only one spelling.

Who meets it: plain use: a key on the partitions only (as pg_partman's template makes it), COLLATE "C", text_pattern_ops, cidr.
Control: the time is a constant.
"""

import re

from rig import CONTROL, expect, main

NOW = "'2027-01-01 00:00+00'" if CONTROL else "now()"
INSERT = f"INSERT INTO @ (d, at) VALUES ($1, {NOW})"
UPSERT = f"INSERT INTO @ (d) VALUES ($1) ON CONFLICT (d) DO UPDATE SET at = {NOW}"
CASES = {
    "key on the partition": ("(d text, at timestamptz) PARTITION BY RANGE (at); CREATE TABLE @_1 PARTITION OF @ (PRIMARY KEY (d, at)) DEFAULT", INSERT),
    "COLLATE C": ('(d text, at timestamptz); CREATE UNIQUE INDEX ON @ (d COLLATE "C", at)', INSERT),
    "text_pattern_ops": ("(d text, at timestamptz); CREATE UNIQUE INDEX ON @ (d text_pattern_ops, at)", INSERT),
    "cidr": ("(d text, net cidr DEFAULT '10.0.0.0/8', at timestamptz, PRIMARY KEY (d, net, at))", INSERT),
    "upsert beside lower()": ("(d text PRIMARY KEY, at timestamptz(3)); CREATE UNIQUE INDEX ON @ (lower(d))", UPSERT),
}
ROWS = 30


def case(site):
    server = site.postgres()
    server.sql(*(f"CREATE TABLE @ {table}".replace("@", f"t{i}") for i, (table, _) in enumerate(CASES.values())))
    node = site.proxy(server)
    client, merged = node.wire(), {}

    def count():
        return int(re.search(r'pgcarpool_inserts_total{outcome="merged"} (\d+)', node.get("/metrics")[1])[1])

    for i, (name, (_, write)) in enumerate(CASES.items()):
        before = count()
        for row in range(ROWS):
            assert client.execute(write.replace("@", f"t{i}"), f"name{row}").ok
        merged[name] = count() - before
    expect(min(merged.values()) > ROWS // 2, f"of {ROWS} writes each, so many merged: {merged}")


main(case)
