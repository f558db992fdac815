"""After 08007 a client repeats its insert with ON CONFLICT DO NOTHING, as the manual advises; it gets success, and a failover loses the row.

Control: the standby is back, and has the row, before the repeat.
"""

from rig import CONTROL, expect, main, until

INSERT = "INSERT INTO payment (key) VALUES ($1) ON CONFLICT DO NOTHING"


def case(site):
    primary = site.postgres()
    primary.sql("CREATE TABLE payment (key text PRIMARY KEY)")
    standby = primary.backup(standby=True)
    primary.stop()
    primary.configure(synchronous_standby_names="*")
    node = site.proxy(primary.start())

    first = node.wire()
    first.execute(INSERT, "k1", timeout=0.01)
    if not until(lambda: primary.sql("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")):
        raise RuntimeError("the commit did not wait for the standby")
    expect(not first.read(timeout=5).ok, "the first insert was acknowledged without its standby")
    if primary.value("SELECT count(*) FROM payment") != "1":
        raise RuntimeError("the uncertain row is not on the primary")
    if CONTROL:
        standby.start()
        until(lambda: standby.sql("SELECT key FROM payment"))

    repeat = node.wire().execute(INSERT, "k1", timeout=5)
    primary.stop("immediate")
    (standby if CONTROL else standby.start()).promote()
    stored = standby.value("SELECT count(*) FROM payment")
    expect(not repeat.ok or stored == "1", f"the repeat got {repeat.tags}, and the promoted synchronous standby has {stored} rows")


main(case)
