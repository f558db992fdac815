"""A role has a CONNECTION LIMIT of 3 and two clients. One has a transaction open. The other's read waits for that transaction, and gets 53300
after 30 s, although the role's other two backends are idle. They were last used by clients that made a custom setting, and have since left.

So one long transaction, or a few under a larger limit, stops the role. If that transaction waits for the other client, as with two connections
of one thread, both hang.

Who meets it: a role or database with a limit, whose clients differ in custom settings, or in startup parameters where nothing is lent.
Control: the clients that have left made no custom setting.
Cause: pool/ledger/plan.go. While the server refuses the login, plan asks planRefused first. Its last line settles on waiting if any backend of the
  login "Returns", also one that has been in a transaction for long. So planLimited, which would replace an idle backend of the same login,
  is never reached. When the refusal has aged, the node only dials again, and is refused again.
Fix to consider: under a limit, do not count on a lease older than stuckAfter, as planScarce does not, and go on to planLimited.
Found by a model testing at the limits.
"""

import time

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN CONNECTION LIMIT 3", "CREATE TABLE jobs AS SELECT 1 AS id", "GRANT ALL ON jobs TO app")
    node = site.proxy(server)
    sessions = lambda: server.sql("SELECT state FROM pg_stat_activity WHERE usename = 'app' ORDER BY 1")

    def play(endpoint):
        writer, earlier = endpoint.wire(user="app"), [endpoint.wire(user="app") for _ in range(2)]
        writer.must("BEGIN; SELECT id FROM jobs")
        for client in earlier:
            client.must("BEGIN; SELECT id FROM jobs" if CONTROL else "BEGIN; SET LOCAL app.tenant = '7'; SELECT id FROM jobs")
        for client in earlier:
            client.must("COMMIT")
            client.close()
        time.sleep(1)
        reader, sent = endpoint.wire(user="app"), time.monotonic()
        reply = reader.query("SELECT id FROM jobs", timeout=45)
        told = f"{reply} after {time.monotonic() - sent:.1f} s, with the role's sessions {[state for (state,) in sessions()]}"
        reader.close()
        writer.close()
        return reply, told

    direct, _ = play(server)
    until(lambda: not sessions())
    proxied, told = play(node)
    expect(proxied.gist == direct.gist, f"the read got {direct} directly, and through the node {told}")
    return told


main(case)
