"""An insert into a serial table waits for its parent row and for a migration; it outlives its statement_timeout of 6 s and is stored after 7.5 s.

Control: the column is bigserial.
"""

import time

from rig import CONTROL, Query, main, same


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    server.sql("CREATE TABLE parent (id int PRIMARY KEY)", "INSERT INTO parent VALUES (1)")
    server.sql(f"CREATE TABLE child (id {'bigserial' if CONTROL else 'serial'}, parent int REFERENCES parent)")

    def outcome(endpoint):
        insert = "INSERT INTO child (parent) VALUES (1)"
        client, holder, migration = endpoint.wire(options="-c statement_timeout=6000"), server.wire(), server.wire()
        for _ in range(3):
            client.must(insert)
        holder.must("BEGIN; SELECT FROM parent FOR UPDATE")
        holder.send(Query("SELECT pg_sleep(7.5); COMMIT"))
        client.send(Query(insert))
        time.sleep(2.4)
        migration.send(Query("LOCK child IN SHARE MODE; SELECT pg_sleep_until(now() + interval '3.2 s')"))
        reply = client.read()
        holder.read()
        migration.read()
        return reply.gist

    same(outcome(server), outcome(node))


main(case)
