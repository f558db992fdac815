"""A restart in a PAUSE still ends a client that has chained, if it sends its next statement during the pause, as a busy one does.

The client runs INSERT and COMMIT AND CHAIN in turn, with no function and no setting. Its insert is held in the node, and after RESUME gets 08006
and a close. The fix of wrong-restart-in-a-pause-ends-a-client-that-has-chained serves only a client that is silent until the server has stopped.
The released program has it too.

Who meets it: an ordinary restart, with a client that chains or sends "COMMIT; BEGIN".
Control: the client sends the insert after the restart.
"""

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (n int)")
    node = site.proxy(server)
    client = node.wire()
    for sql in ("BEGIN", "INSERT INTO t VALUES (1)", "COMMIT AND CHAIN"):
        client.must(sql)

    def send():
        client.send(Query("INSERT INTO t VALUES (2)"))
        until(lambda: "waiting" in str(node.console("SHOW CLIENTS")), 2)

    node.console("PAUSE")
    CONTROL or send()
    server.stop()
    server.start()
    CONTROL and send()
    node.console("RESUME")
    reply = client.read()
    expect(reply.ok, f"the held insert got {reply}")


main(case)
