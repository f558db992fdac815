"""A login that is under way during a failover is refused with 28000, "the role .. has been dropped or renamed, or the server replaced".

The client has proved its role, and waits for a backend that takes its startup parameters. The primary fails, and a standby that lacks its last
transactions is promoted. The node ends all sessions then, but this client has none yet. It gets the code of a failed authorization, after which drivers and
pools give up, where it should get 57P03 or get in. The campaign met it for 39 logins in one failover.

Who meets it: an ordinary fault, for clients with startup parameters whose logins queue just then. The campaign had the default budget; here it is 8.
Control: the standby has all transactions. The case depends on timing, and showed the bug in 5 runs of 6.
Shows by chance.
"""

import contextlib
import threading
import time

from rig import CONTROL, HOST, Refused, expect, main, until

CROWD = 150


def case(site):
    primary = site.postgres(autovacuum="off")
    primary.sql("CREATE ROLE app LOGIN", "CREATE TABLE orders (id int)", "GRANT INSERT ON orders TO app")
    standby = primary.backup(standby=True).start()
    link, other = site.relay(primary), site.relay(standby)
    node = site.proxy(f"postgres://postgres@{HOST}:{link.port},{HOST}:{other.port}/postgres?sslmode=disable", "--max-backends", 8)
    earlier = node.wire(user="app")
    if not CONTROL:
        standby.stop()
    for _ in range(20):
        earlier.must("INSERT INTO orders VALUES (1)")
    if CONTROL:
        until(lambda: standby.value("SELECT count(*) FROM orders") == "20")
    time.sleep(1.5)  # for the node's health checks to see those commits
    asked, outcomes = threading.Event(), []

    def inspect(direction, data):  # a busy primary is slow to answer, so the first logins keep the others waiting
        if b"shop" in data:
            asked.set()
            time.sleep(0.3)
        return True

    def log_in(number):
        try:
            outcomes.append(node.wire(user="app", search_path=f"shop{number},public", TimeZone="Asia/Tokyo").login)
        except Refused as refusal:
            outcomes.append(refusal.args[0])

    link.inspect = other.inspect = inspect
    for number in range(CROWD):
        threading.Thread(target=log_in, args=(number,), daemon=True).start()
    if not asked.wait(15) or not until(lambda: len(outcomes) > 3):
        raise RuntimeError("no login has asked for a backend")
    primary.stop("immediate")
    if not CONTROL:
        standby.start()
    standby.promote()

    def all_answered():  # other clients connect meanwhile
        with contextlib.suppress(Refused):
            node.wire(user="app").close()
        return len(outcomes) == CROWD

    if not until(all_answered, 120):
        raise RuntimeError("a login got no answer")
    wrong = [reply for reply in outcomes if not reply.ok and reply.code not in ("57P03", "53300")]
    expect(not wrong, f"the role and the database are there, and {len(wrong)} logins got {wrong[:1]}")


main(case)
