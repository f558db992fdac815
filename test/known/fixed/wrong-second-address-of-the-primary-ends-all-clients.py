"""`upstream` lists two TCP balancers in front of one primary. One stops, and the node ends every client for "lost commits".

The server never stopped and has lost nothing. The node reaches it at the other address, takes it for a new primary, logs "the
primary lacks commits that its predecessor had", and gives all clients FATAL 57P01, idle ones too. The same follows if an
operator only changes the server's address: PAUSE, RELOAD, RESUME. The log tells of a loss of data that has not happened.

Who meets it: an ordinary fault or operation: one of two HAProxys restarts, or a host gets another name. Any commit since the
server's last checkpoint is enough.
Control: the same links break and the same commands run, but the server is reached at the same address again.
"""

import time

from rig import CONTROL, HOST, Node, expect, main, until


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE TABLE history (step int)")
    wrong = []
    for event in "balancer stops", "reload":
        first, second = site.relay(server), site.relay(server)

        def configure(*hosts, first=first):
            listed = ",".join(f"{HOST}:{host.port}" for host in hosts)
            return site.write(f"{first.port}.toml", f'upstream = "postgres://postgres@{listed}/postgres?sslmode=disable"\n')

        node = Node(site, "", ["--config", configure(first) if CONTROL or event == "reload" else configure(first, second)])
        del node.command[2:4]  # the upstream comes from the file
        client = node.start().wire()
        client.must("INSERT INTO history VALUES (1)")
        time.sleep(2)  # a health check, each half second, notes that commit

        if event == "reload":
            node.console("PAUSE")
            configure(first if CONTROL else second)
            node.console("RELOAD")
            until(lambda node=node: "paused" in node.get("/readyz")[1] or node.ready())
            time.sleep(1)
            node.console("RESUME")
        else:
            first.inspect = lambda direction, data: CONTROL
            first.cut()
            time.sleep(1)
        until(node.ready)
        if not (reply := client.query("INSERT INTO history VALUES (2)")).ok:
            wrong.append(f"{event}: an idle client got {reply}; the log speaks of lost commits: {'lacks commits' in node.log()}")
    expect(not wrong, " | ".join(wrong))


main(case)
