"""Upserts that set a timestamp(3) to now(), as Prisma's schemas have it, no longer merge if their key has an enum, a boolean, a char(2) or a
timestamp(3). Each row has a key of its own. An enum's label has only one spelling.

Who meets it: plain use, as with a key of (user, kind) or (name, bucket). Answers stay right, but the gain is gone.
New: f9b920d merges them all. It came with 65274942, and 4dfef58a leaves it.
Control: the time in SET has microseconds.
"""

import re

from rig import CONTROL, expect, main

KEYS = {"kind": "'mail'", "boolean": "true", "char(2)": "'de'", "timestamp(3)": "'2020-01-01 10:00:00'"}
UPSERTS = {
    kind: f"INSERT INTO t{i} (name, x) VALUES ($1, {value}) ON CONFLICT (name, x) DO UPDATE SET updated_at = now()"
    for i, (kind, value) in enumerate(KEYS.items())
}
ROWS = 50


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TYPE kind AS ENUM ('mail', 'sms')",
        *(f"CREATE TABLE t{i} (name text, x {kind}, updated_at timestamp({6 if CONTROL else 3}), PRIMARY KEY (name, x))" for i, kind in enumerate(KEYS)),
    )
    node = site.proxy(server)
    client, merged = node.wire(), {}

    def count():
        return int(re.search(r'pgcarpool_inserts_total{outcome="merged"} (\d+)', node.get("/metrics")[1])[1])

    for kind, upsert in UPSERTS.items():
        before = count()
        for i in range(ROWS):
            assert client.execute(upsert, f"name{i}").ok
        merged[kind] = count() - before
    expect(min(merged.values()) > ROWS // 2, f"of {ROWS} upserts each, so many merged: {merged}")


main(case)
