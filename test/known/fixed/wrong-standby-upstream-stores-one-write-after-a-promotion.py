"""A standby is promoted while a client of a `standby` upstream keeps trying an insert. One insert is stored, though it is not confirmed.

Who meets it: an ordinary fault, and a client that sends writes to such an upstream.
Control: the standby is not promoted.
"""

import threading

from rig import CONTROL, expect, main


def case(site):
    primary = site.postgres()
    primary.sql("CREATE TABLE t (id int)")
    for _ in range(3):  # a health check may come right behind the promotion
        standby = primary.backup(standby=True).start()
        client = site.proxy(standby, "--standby").wire()
        assert client.query("INSERT INTO t VALUES (0)").code == "25006"
        promotion = threading.Thread(target=None if CONTROL else standby.promote)
        promotion.start()
        while promotion.is_alive() and client.query("INSERT INTO t VALUES (1)").end == "I":
            pass
        promotion.join()
        expect(not standby.sql("TABLE t"), f"the new primary has {standby.value('SELECT count(*) FROM t')} rows")


main(case)
