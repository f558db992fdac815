"""A role is read-only for a while, and one client logs in meanwhile; long after that is undone, the clients from before get no new backend, and 53300 on an idle node.

Control: nobody logs in meanwhile.
"""

import time

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE history (n int); GRANT ALL ON history TO PUBLIC")

    def play(target, role):
        server.sql(f"CREATE ROLE {role} LOGIN")
        writers = [target.wire(user=role) for _ in range(6)]
        for writer in writers:
            writer.must("BEGIN; INSERT INTO history VALUES (1); COMMIT")
        server.sql(f"ALTER ROLE {role} SET default_transaction_read_only = on")
        if not CONTROL:
            target.sql("SELECT count(*) FROM history", user=role)
        server.sql(f"ALTER ROLE {role} RESET default_transaction_read_only")
        time.sleep(7)
        return [writer.query("BEGIN; INSERT INTO history VALUES (2)").code for writer in writers]

    same(play(server, "direct"), play(site.proxy(server, "--backend-wait", "3s"), "proxied"), "errors of six writers")


main(case)
