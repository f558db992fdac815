"""A table keeps age(finished, started) of two timestamptz columns in a generated column, on a server in New York. A job ran over the
change to summer time. Directly its row gets and stores '2 days 01:00:00'; through a node, even with no other client, '2 days'.

The merged row runs in UTC, and not in its client's TimeZone. The same holds for such a call in a default, a check or an index.

Who meets it: plain use, wherever the server's or the client's zone is not UTC.
Control: the server's zone is UTC.
"""

from rig import CONTROL, main, same

INSERT = "INSERT INTO job (started, finished) VALUES ($1, $2) RETURNING took"


def case(site):
    server = site.postgres(timezone="UTC" if CONTROL else "America/New_York")
    server.sql(
        """CREATE TABLE job (id serial PRIMARY KEY, started timestamptz, finished timestamptz,
        took interval GENERATED ALWAYS AS (age(finished, started)) STORED)"""
    )
    node = site.proxy(server)

    def store(endpoint):
        client = endpoint.wire()
        replies = {client.execute(INSERT, "2024-03-09 15:00:00-05", "2024-03-11 16:00:00-04").rows[0] for _ in range(30)}
        return replies, set(server.sql("DELETE FROM job RETURNING took"))

    same(store(server), store(node), "returned and stored")


main(case)
