"""A client has stored rows in an unlogged table. One server process is killed, so the server recovers and empties that table. Directly the connection ends,
which tells the client. Through a node it stays with no sign, its confirmed rows are gone, and its next insert gets an ID that it has had before.

Control: the table is logged.
Found by a model trying suspected losses.
"""

import contextlib
import os
import signal

from rig import CONTROL, expect, main, until

USES = {
    "a merged insert": "INSERT INTO staging (note) VALUES ('x') RETURNING id",
    "an insert that passes through": "INSERT INTO staging (note) SELECT 'x' RETURNING id",
    "a trigger": "INSERT INTO audited VALUES (1)",
    "a function": "SELECT stage()",
    "a view": "SELECT count(*) FROM staged",
    "a partition": "INSERT INTO parted VALUES (1)",
}


def case(site):
    server, kind = site.postgres(autovacuum="off"), "" if CONTROL else "UNLOGGED"
    server.sql(
        f"CREATE {kind} TABLE staging (id serial PRIMARY KEY, note text)",
        "CREATE VIEW staged AS TABLE staging",
        "CREATE TABLE audited (v int); CREATE TABLE logged (v int); CREATE TABLE parted (v int) PARTITION BY LIST (v)",
        f"CREATE {kind} TABLE part PARTITION OF parted DEFAULT",
        "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO staging (note) VALUES ('t'); RETURN NEW; END$$",
        "CREATE TRIGGER audit AFTER INSERT ON audited FOR EACH ROW EXECUTE FUNCTION audit()",
        "CREATE FUNCTION stage() RETURNS void LANGUAGE plpgsql AS $$BEGIN INSERT INTO staging (note) VALUES ('f'); END$$",
    )
    node = site.proxy(server)
    clients, bystander, victim = {use: node.wire() for use in USES}, node.wire(), server.wire()
    for use, client in clients.items():
        for _ in range(3):
            client.must(USES[use])
    bystander.must("INSERT INTO logged VALUES (1)")
    server.sql("CHECKPOINT")
    server.await_check()
    recovery = "SELECT pg_last_wal_replay_lsn()"

    def recovered():
        with contextlib.suppress(Exception):
            return node.value(recovery)

    os.kill(int(victim.must("SELECT pg_backend_pid()")[0][0]), signal.SIGKILL)
    assert until(recovered, 60)
    expect(bystander.query("SELECT 1").ok, "a client that has used only a logged table is ended")
    stayed = [use for use, client in clients.items() if client.query("SELECT 1").ok]
    expect(not stayed or server.sql("TABLE staging"), f"the table is empty, and the clients stay that have used it by {stayed}")


main(case)
