"""The primary is made read-only in its configuration file, and a console login follows at once; now and then it gets 57P03, although the same one has just worked.

Control: two seconds pass before the login.
"""

import time

from rig import CONTROL, HOST, Bug, Refused, main, until


def case(site):
    old = site.postgres()
    new = old.backup(standby=True).start()
    node = site.proxy(f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable")
    for turn in range(30):
        node.console("PAUSE")
        old.configure(default_transaction_read_only="on")
        old.sql("SELECT pg_reload_conf()")
        time.sleep(2 if CONTROL else 0.05)
        try:
            node.console("RESUME")
        except Refused as refusal:
            raise Bug(f"login {turn + 1} got {refusal}") from None
        old.configure(default_transaction_read_only="off")
        old.sql("SELECT pg_reload_conf()")
        time.sleep(2)
        node.console("RESUME")
        until(node.ready)


main(case)
