"""In a pause the nodes close their backends, and direct clients take all of the server's places. RESUME ALL NODES then fails, and all nodes stay paused.

Control: the server has room.
Found by a model testing the operator's tools.
"""

from rig import CONTROL, Refused, expect, main, until


def case(site):
    server = site.postgres(max_connections=20)
    server.sql("CREATE TABLE t (v int)")
    first, second = site.proxy(server), site.proxy(server)
    console, client, crowd = first.wire(database="pgcarpool", timeout=60), second.wire(timeout=60), []
    console.must("PAUSE ALL NODES")

    def is_full():
        try:
            crowd.append(server.wire())
        except Refused as refusal:
            return refusal.args[0].code == "53300"
        return False

    for _ in range(0 if CONTROL else 20):  # the checks of a paused node free a place now and then
        assert until(is_full, 60)
    resumed = console.query("RESUME ALL NODES")
    expect(resumed.ok, f"RESUME ALL NODES gets {resumed}")
    for direct in crowd:
        direct.close()
    client.must("INSERT INTO t VALUES (1)")


main(case)
