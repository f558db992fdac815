"""A bulk UPDATE .. FROM (VALUES ..) v (id, col) whose list names a time as the table does gets 40001 in a PAUSE of 0.1 s for any test of that column:
an optimistic lock against a constant, the taking of a lease, and its renewal while it has not expired.

Control: there is no pause.
Found by a model testing merged writes and the judge of late times.
"""

import time

from rig import CONTROL, Query, expect, main, until

SETUP = [
    "CREATE TABLE job (id int PRIMARY KEY, state text, updated_at timestamptz, expires timestamptz)",
    "INSERT INTO job VALUES (1, 'a', '2020-01-01', now() + '1 day')",
]
STATEMENTS = [
    "UPDATE job SET state = v.state, updated_at = v.updated_at FROM (VALUES (1, 'b', now())) v (id, state, updated_at) WHERE job.id = v.id AND job.updated_at = '2020-01-01'",
    "UPDATE job SET expires = v.expires FROM (VALUES (1, now() + interval '1 hour')) v (id, expires) WHERE job.id = v.id AND job.expires > now()",
    "UPDATE job SET expires = v.expires FROM (VALUES (1, now() + interval '1 hour')) v (id, expires) WHERE job.id = v.id AND job.expires < now()",
]


def case(site):
    server = site.postgres()
    server.sql(*SETUP, *STATEMENTS)
    node = site.proxy(server)

    def held(sql):
        client = node.wire()
        until(lambda: client.query(sql).ok)
        if not CONTROL:
            node.console("PAUSE")
        client.send(Query(sql))
        time.sleep(0.1)
        if not CONTROL:
            node.console("RESUME")
        return client.read().code

    refused = [(code, sql) for sql in STATEMENTS if held(sql) and (code := held(sql))]  # a first use may be held for its study
    expect(not refused, f"{len(refused)} of {len(STATEMENTS)} are refused: {refused}")


main(case)
