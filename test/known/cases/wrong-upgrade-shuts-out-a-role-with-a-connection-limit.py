"""After an UPGRADE, a role with a CONNECTION LIMIT can no longer log in: each new client gets 53300, "too many connections for role".

The role's 40 clients share the 12 backends that it is allowed, as the manual says, and further ones get in at once. The older
process keeps all 12 for as long as its clients are busy, and for `backend-idle`, a minute, once they are idle. The new process
has none, and none to give up for its trial login. A second node that joins is shut out in the same way, although
backends.md asks only for "at least three for each node".

Who meets it: plain use, if a role or database has a limit that its clients reach.
Control: no UPGRADE.
"""

import threading

from rig import CONTROL, Refused, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN CONNECTION LIMIT 12")
    node = site.proxy(server)

    def work(client):
        while client.query("SELECT pg_sleep(0.02)").end == "I":
            pass

    for client in [node.wire(user="app") for _ in range(40)]:
        threading.Thread(target=work, args=(client,), daemon=True).start()
    if not until(lambda: server.value("SELECT count(*) FROM pg_stat_activity WHERE usename = 'app'") == "12" and "refuses new backends" in node.log(), 10):
        raise RuntimeError("the role has not reached its limit")
    if not CONTROL:
        node.console("UPGRADE")

    refusals = []
    for _ in range(5):
        try:
            node.sql("SELECT 2", user="app")
        except Refused as refusal:
            refusals.append(refusal)
    expect(not refusals, f"{len(refusals)} of 5 new clients were refused: {refusals[:1]}")


main(case)
