"""Under exit_on_error, a SAVEPOINT outside a block ends the session with 25P01, as it does directly. So do other errors of a transaction.

Control: the setting is off.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    node = site.proxy(server)

    def play(target, sql):
        client = target.wire()
        client.must(f"SET exit_on_error = {not CONTROL}")
        reply = client.query(sql)
        return reply.code, reply.end

    for sql in "SAVEPOINT a", "SELECT 2; VACUUM", "SET TRANSACTION READ ONLY; CREATE TABLE t ()", "DO $$BEGIN RAISE deadlock_detected; END$$":
        same(play(server, sql), play(node, sql), sql)


main(case)
