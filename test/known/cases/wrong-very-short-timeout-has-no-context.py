"""An upsert that waits for a locked row until a statement_timeout of 15 ms gets an error without the server's context.

Control: the timeout is a second.
"""

import re

from rig import CONTROL, main, same

UPSERT = "INSERT INTO counter (name, n) VALUES ('hits', 1) ON CONFLICT (name) DO UPDATE SET n = counter.n + 1"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE counter (name text PRIMARY KEY, n int)")
    node = site.proxy(server)

    def play(endpoint):
        client, holder = endpoint.wire(), server.wire()
        client.must(UPSERT)
        client.must(f"SET statement_timeout = {1000 if CONTROL else 15}")
        holder.must("BEGIN; UPDATE counter SET n = 0")
        errors = client.query(UPSERT).errors
        holder.must("ROLLBACK")
        return [(error["C"], re.sub(r"\(\d+,\d+\)", "(..)", error.get("W", ""))) for error in errors]

    direct = play(server)
    if not direct or not direct[0][1]:
        raise RuntimeError(f"a direct client got {direct}")
    same(direct, play(node), "code and context")


main(case)
