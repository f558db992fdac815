"""While pg_depend is locked for 15 s, as VACUUM FULL locks it, a login is refused with 57P03; a direct one gets in at once.

Control: an ordinary table is locked.
"""

import threading

from rig import CONTROL, Refused, main, same


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    server.sql("CREATE ROLE app LOGIN", "CREATE TABLE other (id int)")
    locker = server.wire()
    locker.must(f"BEGIN; LOCK {'other' if CONTROL else 'pg_depend'}")
    threading.Timer(15, locker.close).start()

    def log_in(endpoint):
        try:
            return endpoint.wire(user="app", timeout=40).query("SELECT current_user").gist
        except Refused as refusal:
            return repr(refusal.args[0])

    same(log_in(server), log_in(node))


main(case)
