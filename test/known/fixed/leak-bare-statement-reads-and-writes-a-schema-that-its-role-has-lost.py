"""A role has USAGE on a schema only by a group, and loses that group. One of its clients then runs a prepared statement whose own plan an ANALYZE has ended.
Directly that is analysed again, and gets 42501. Through a node it is bound to the copy that other clients have made since, and reads or writes the table.
A direct session whose plan has not been ended goes on too.

Control: USAGE is revoked on the schema itself, which ends all plans.
Found by a model trying suspected losses.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

SCHEMA = """DROP SCHEMA IF EXISTS private CASCADE; CREATE SCHEMA private; CREATE TABLE private.t (id int, a text); INSERT INTO private.t VALUES (1, 'secret');
GRANT ALL ON private.t TO PUBLIC; GRANT USAGE ON SCHEMA private TO staff; GRANT staff TO app"""
STATEMENTS = "SELECT a FROM private.t WHERE id = $1", "INSERT INTO private.t VALUES ($1)"


def run(client):
    client.must("BEGIN")
    reply = client.send(Bind(1, statement="s"), Execute(), SYNC).read()
    client.must("COMMIT")
    return reply.code or (reply.rows, reply.tags)


def answer(server, endpoint, sql):
    server.sql(SCHEMA)
    *crowd, idle = clients = [endpoint.wire(user="app") for _ in range(3)]
    admin = server.wire()
    for client in clients:
        assert client.send(Parse(sql, "s"), SYNC).read().ok
    for client in crowd * 4:
        run(client)
    admin.must("ANALYZE private.t")
    for client in crowd * 8:
        run(client)
    admin.must("REVOKE USAGE ON SCHEMA private FROM staff" if CONTROL else "REVOKE staff FROM app")
    result = run(idle)
    for client in clients:
        client.close()
    return result


def case(site):
    server = site.postgres(fsync="off", autovacuum="off")
    server.sql("CREATE ROLE staff; CREATE ROLE app LOGIN")
    node = site.proxy(server)
    for _ in range(3):
        same(*([answer(server, endpoint, sql) for sql in STATEMENTS] for endpoint in (server, node)), "a read and a write after the REVOKE")


main(case)
