"""SQL sent over a `replication=database` connection still commits after PAUSE has returned, so a planned switchover can lose its rows.

Control: the connection is an ordinary one.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(wal_level="logical")
    server.sql("CREATE TABLE history (n int)")
    node = site.proxy(server)
    client = node.wire(**({} if CONTROL else {"replication": "database"}))
    client.must("INSERT INTO history VALUES (1)")
    node.console("PAUSE")
    reply = client.query("INSERT INTO history VALUES (2)", timeout=2)
    stored = server.value("SELECT count(*) FROM history WHERE n = 2")
    expect(stored == "0", f"a direct connection sees a row that was sent after PAUSE had returned: {reply}")


main(case)
