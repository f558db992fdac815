"""pg8000 puts a Flush behind each message, so also between its Bind and its Execute. None of its inserts merged.

Control: no Flush behind the Bind.
"""

import re

from rig import CONTROL, FLUSH, SYNC, Bind, Describe, Execute, Parse, expect, main, same

INSERT = "INSERT INTO event (n) VALUES ($1) RETURNING n"
STEPS = [(INSERT, 1), (INSERT, 1), (INSERT, "x"), ("SET work_mem = '5MB'",), ("SHOW work_mem",), ("BEGIN",), (INSERT, 2), ("ROLLBACK",), (INSERT, 2)]


def answers(endpoint):
    client, replies = endpoint.wire(), []
    client.must("TRUNCATE event")
    for sql, *values in STEPS:
        replies.append(client.send(Parse(sql), FLUSH, SYNC).read())
        replies.append(client.send(Describe("S"), FLUSH, SYNC).read())
        replies.append(client.send(Bind(*values), b"" if CONTROL else FLUSH, Execute(), FLUSH, SYNC).read())
    return [repr(reply) for reply in replies]


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE event (n int PRIMARY KEY)")
    node = site.proxy(server, "--study-wait", "20s")
    same(answers(server), answers(node))
    expect(re.search(r'pgcarpool_inserts_total{outcome="merged"} [1-9]', node.get("/metrics")[1]), f"no insert merged: {node.console('SHOW SHAPES')}")


main(case)
