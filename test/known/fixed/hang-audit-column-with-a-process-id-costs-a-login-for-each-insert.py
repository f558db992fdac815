"""A table has an audit column with DEFAULT pg_backend_pid(), and an ORM inserts with RETURNING *. The client never asks for the ID, and never uses it.
Wherever pins are not plenty (a busy node, or a small CONNECTION LIMIT as here), each insert closes its backend, and the next waits for a login.

Control: RETURNING id.
"""

from rig import CONTROL, expect, main

INSERTS = 30


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE app LOGIN CONNECTION LIMIT 1", "CREATE TABLE t (id serial, by int DEFAULT pg_backend_pid(), v int)", "GRANT ALL ON t, t_id_seq TO app"
    )
    client = site.proxy(server).wire("app")
    for _ in range(INSERTS):
        client.must("INSERT INTO t (v) VALUES (1) RETURNING " + ("id" if CONTROL else "*"))
    backends = int(server.value("SELECT count(DISTINCT by) FROM t"))
    expect(backends < INSERTS / 2, f"{INSERTS} inserts of one client took {backends} backends; directly they take one")


main(case)
