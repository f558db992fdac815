"""PAUSE, restart PostgreSQL, RESUME: the held insert fails with 53000, if a listed standby is still recovering and RESUME comes before the node's next dial.

Control: RESUME waits until the node has met the primary again.
"""

from rig import CONTROL, HOST, Query, Server, expect, main, until


def case(site):
    primary = site.postgres()
    primary.sql("CREATE TABLE t (v int)")
    standby = Server(site)  # it is being rebuilt, and lacks the log that would make it consistent
    standby.program("pg_basebackup", "-h", HOST, "-p", primary.port, "-U", "postgres", "-N", "-c", "fast", "-X", "none", "-D", standby.data)
    standby.configure()
    open(f"{standby.data}/standby.signal", "w").close()
    node = site.proxy(
        f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable", "--upstream-fenced", "--connect-timeout", "1m"
    )
    standby.program("pg_ctl", "start", "-W", "-D", standby.data, "-l", f"{standby.home}/log")
    client, console = node.wire(), node.wire(database="pgcarpool")
    client.must("INSERT INTO t VALUES (1)")

    console.must("PAUSE")
    client.send(Query("INSERT INTO t VALUES (2)"))
    primary.stop()
    assert until(lambda: "cannot reach" in node.log(), 60)
    if CONTROL:
        primary.start()
        until(lambda: "generation=2" in node.log())
    console.must("RESUME")
    if not CONTROL:
        primary.start()
    reply = client.read(timeout=40)
    expect(reply.ok, f"the held insert got {reply}")


main(case)
