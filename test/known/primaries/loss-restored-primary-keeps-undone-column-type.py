"""After a bad migration is undone from a backup and a corrected one is run, the node rounds values to the undone column type.

Control: the corrected migration follows the bad one, with no restore between them.
"""

from rig import CONTROL, main, same, until

INSERT = "INSERT INTO payment (amount) VALUES ($1) RETURNING id"
AMOUNT = "1234567.89"


def migrate(server, to):
    """Returns the migration's transaction ID."""
    return server.value(f"ALTER TABLE payment ALTER amount TYPE {to}; SELECT pg_current_xact_id()")


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TABLE payment (id serial PRIMARY KEY, amount int)")
    backup = server.backup()
    node = site.proxy(server)

    bad = migrate(server, "real")
    client = node.wire()
    if not client.execute(INSERT, AMOUNT).ok:
        raise RuntimeError("the first insert failed")

    if not CONTROL:
        server.stop()
        backup.port = server.port
        backup.configure()
        server = backup.start()
    if migrate(server, "numeric") != bad and not CONTROL:
        raise RuntimeError("the two migrations have different transaction IDs")
    if not until(node.ready):
        raise RuntimeError("the node did not find the restored server")

    def play(endpoint):
        reply = endpoint.wire().execute(INSERT, AMOUNT)
        return server.value(f"SELECT amount FROM payment WHERE id = {reply.rows[0][0]}") if reply.ok else reply.gist

    same(play(server), play(node), "stored amount")


main(case)
