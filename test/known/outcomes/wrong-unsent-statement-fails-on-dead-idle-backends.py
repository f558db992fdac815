"""A firewall forgets a node's idle backends. The next statement gets 08006, though it was not sent, the database is up and the session goes on.

Control: the links stay whole.
"""

import threading
import time

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    link = site.relay(server)
    node = site.proxy(link)
    server.sql("CREATE TABLE account (id int)")
    client, others = node.wire(TimeZone="Asia/Tokyo"), [node.wire() for _ in range(10)]
    client.must("SELECT count(*) FROM account")
    for statement in ("BEGIN", "SHOW TimeZone", "COMMIT"):  # leaves ten idle backends, none with the client's time zone
        for other in others:
            other.must(statement)
    time.sleep(0.5)  # a node tidies its backends after it has answered

    # The relay has a thread for each direction of each link. A forgotten link breaks when the node next uses it.
    forgotten, broken = set(threading.enumerate()), []

    def break_forgotten(direction, data):
        if direction == "up" and b"Asia/Tokyo" in data and threading.current_thread() in forgotten and not CONTROL:
            broken.append(data)
            return False
        return True

    link.inspect = break_forgotten
    reply = client.query("SELECT count(*) FROM account")
    if not (broken or CONTROL):
        return "the client's settings went to no old backend"
    if any(b"FROM account" in data for data in broken) and reply.code == "08007":
        return "the statement had been sent"
    expect(reply.ok or reply.code == "08001", f"after {len(broken)} dead backends, the unsent statement gave {reply}")


main(case)
