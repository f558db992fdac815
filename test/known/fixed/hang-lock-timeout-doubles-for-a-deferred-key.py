"""An insert with a `lock_timeout` of 2 s gets 55P03 while the parent of its deferred key is locked for 3.3 s.

Control: the key is not deferred.
"""

from rig import CONTROL, Query, main, same

INSERT = "INSERT INTO child (parent) VALUES (1)"


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    server.sql(
        "CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1)",
        f"CREATE TABLE child (id bigserial, parent int REFERENCES parent {'' if CONTROL else 'DEFERRABLE INITIALLY DEFERRED'})",
    )

    def outcome(endpoint):
        client, holder = endpoint.wire(options="-c lock_timeout=2000"), server.wire()
        for _ in range(3):
            client.must(INSERT)
        holder.must("BEGIN; SELECT FROM parent FOR UPDATE")
        holder.send(Query("SELECT pg_sleep(3.3); COMMIT"))
        reply = client.query(INSERT)
        holder.read()
        return reply.gist

    same(outcome(server), outcome(node))


main(case)
