"""A move at one address, as by pg_upgrade, leaves an older process on the stopped cluster for good. Its clients get 57P03 while /readyz is 200.

The operator does as the manual says: PAUSE, replace the server, wait until pgcarpool_primary_generation has risen, RESUME. But
each process looks for the server on its own, up to a second apart, and the unlabelled metric is the newest's. One that has not
looked by the RESUME refuses the new cluster. Its clients are not disconnected, so a pool keeps them, and each statement fails after `backend-wait`.

Who meets it: plain use, by a script, while a process from before an upgrade has clients. With one such process, about every second time.
Control: RESUME waits for the labelled metrics of all older processes too.
"""

from rig import CONTROL, Query, expect, main, until


def attempt(site):
    old, new = site.postgres(), site.postgres()
    new.stop()
    node, clients = site.proxy(old, "--backend-wait", "15s"), []
    for _ in range(8):  # more processes only make it likelier that one is late
        clients.append(node.wire())
        node.console("UPGRADE")
    console = node.wire(database="pgcarpool")
    console.must("PAUSE")

    def generations():
        lines = node.get("/metrics")[1].splitlines()
        return [line.split()[-1] for line in lines if line.startswith("pgcarpool_primary_generation" + ("" if CONTROL else " "))]

    old.stop()
    until(lambda: node.log().count("cannot reach") >= 9)
    new.port = old.port
    new.configure()
    new.start()
    if not until(lambda: set(generations()) == {"2"}, step=0.005):
        raise RuntimeError("the node has not moved")
    console.must("RESUME")

    for client in clients:
        client.send(Query("SELECT 2"))
    stranded = [reply for client in clients if (reply := client.read()).code == "57P03"]
    expect(not stranded, f"/readyz is {node.get('/readyz')[0]}, and {len(stranded)} of 8 clients stay connected and get {stranded[:1]}")
    node.process.kill()


def case(site):
    for _ in range(5):
        attempt(site)


main(case)
