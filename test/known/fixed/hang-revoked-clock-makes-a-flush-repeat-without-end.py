"""Where EXECUTE on clock_timestamp() is revoked, valid updates wait 30 s and get 53000. Meanwhile the node repeats their flush thousands of times a second.

Each try writes the rows, fails, rolls back, and leaves an error in the server's log. The clients' own statements call no function, and work directly.
Revoking now() does the same, and so does revoking either before the node starts. It takes over eight rows with a statement each: updates, units, hot keys or counters.

Who meets it: contrived: a database that is hardened so. The login is not refused, and check lists only the needed rights. Any other lasting error of that one statement would do the same.
Control: nothing is revoked.
"""

import signal

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

CLIENTS = 24


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE app LOGIN",
        "CREATE TABLE hits (page int PRIMARY KEY, n int)",
        "GRANT ALL ON hits TO app",
        f"INSERT INTO hits SELECT generate_series(0, {CLIENTS}), 0",
    )
    node = site.proxy(server, "--park-timeout", "5s")
    clients = [node.wire("app") for _ in range(CLIENTS)]

    def together():
        node.signal(signal.SIGSTOP)
        for page, client in enumerate(clients):
            client.send(Parse("UPDATE hits SET n = n + 1 WHERE page = $1"), Bind(page), Execute(), SYNC)
        node.signal(signal.SIGCONT)
        return [reply.code or reply.end for client in clients if not (reply := client.read()).ok]

    if together() or together():
        raise RuntimeError("the updates fail to begin with")
    if not CONTROL:
        server.sql("REVOKE EXECUTE ON FUNCTION clock_timestamp() FROM PUBLIC")
    server.sql("UPDATE hits SET n = n + 1 WHERE page = 0", user="app")
    failed = together() or together() or together()
    expect(not failed, f"{len(failed)} of {CLIENTS} valid updates got {set(failed)}; the server logged {server.log().count('permission denied')} denials")


main(case)
