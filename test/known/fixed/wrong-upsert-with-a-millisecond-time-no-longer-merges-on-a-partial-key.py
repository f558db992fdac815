"""Upserts that set a timestamp(3) to now(), as Prisma's schemas have it, no longer merge if their key is a partial index, as for soft deletes, or
if a column of the key is left to a constant default. The keys are integers and plain text, and each row has a key of its own.

Who meets it: plain use. Answers stay right, but the gain is gone.
New: f9b920d merges them all. It came with 65274942.
Control: the time has microseconds.
"""

import re

from rig import CONTROL, expect, main

UPSERTS = {
    "a partial key": "INSERT INTO account (email) VALUES ($1) ON CONFLICT (email) WHERE deleted_at IS NULL DO UPDATE SET updated_at = now()",
    "a key with a default": "INSERT INTO setting (name) VALUES ($1) ON CONFLICT (tenant, name) DO UPDATE SET updated_at = now()",
}
ROWS = 50


def case(site):
    server, time = site.postgres(), f"timestamp({6 if CONTROL else 3})"
    server.sql(
        f"CREATE TABLE account (email text, updated_at {time}, deleted_at {time})",
        "CREATE UNIQUE INDEX ON account (email) WHERE deleted_at IS NULL",
        f"CREATE TABLE setting (tenant int DEFAULT 0, name text, updated_at {time}, PRIMARY KEY (tenant, name))",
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
