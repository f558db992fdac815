"""A deferred foreign key waits 1.5 s for its parent row. That wait is part of the commit, which statement_timeout (500 ms) does not cover.

Control: the key is not deferred, and both time out.
"""

from rig import CONTROL, Query, main, same

INSERT = "INSERT INTO child (parent) VALUES (1) RETURNING parent"


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    server.sql(
        "CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1)",
        f"CREATE TABLE child (id bigserial, parent int REFERENCES parent {'' if CONTROL else 'DEFERRABLE INITIALLY DEFERRED'})",
    )

    def outcomes(endpoint):
        client, holder, codes = endpoint.wire(options="-c statement_timeout=500"), server.wire(), []
        for run in client.query, client.execute:
            assert all(run(INSERT).ok for _ in range(3))
            holder.must("BEGIN; SELECT FROM parent FOR UPDATE")
            holder.send(Query("SELECT pg_sleep(1.5); COMMIT"))
            codes.append(run(INSERT).code or "stored")
            holder.read()
        return codes

    same(outcomes(server), outcomes(node))


main(case)
