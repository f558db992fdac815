"""`psql -c UPGRADE -c 'FINISH UPGRADE'` mostly fails: with 57014, "canceling statement due to user request", or with a lost connection.

Nobody has cancelled anything, and the older process does end. A script that checks its status stops there, perhaps before a RESUME.

Who meets it: plain use, when the older process has no other client that takes time to drain.
Control: FINISH UPGRADE comes from a new connection, which is the new process's.
"""

from rig import CONTROL, expect, main


def case(site):
    server, failures = site.postgres(), []
    for _ in range(10):
        node = site.proxy(server)
        console = node.wire(database="pgcarpool")
        console.must("UPGRADE")
        reply = (node.wire(database="pgcarpool") if CONTROL else console).query("FINISH UPGRADE")
        failures += [] if reply.tags else [reply]
        node.process.kill()
    expect(not failures, f"{len(failures)} of 10 failed, as with {failures[:1]}")


main(case)
