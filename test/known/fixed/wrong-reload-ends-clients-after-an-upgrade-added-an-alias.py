"""A switchover by PAUSE, RELOAD and RESUME disconnects an older process's clients, if an earlier UPGRADE has added an unrelated alias.

The UPGRADE adds one name to `databases`, and ends nobody. Any time later the operator moves to the promoted standby: PAUSE, put the
new host in place of the old, RELOAD, RESUME. All succeed, and clients of the newest process go on. Those from before the upgrade get
57P01 for their held statements, though their name leads where it did, and the change is one that reloads.

Who meets it: plain use: two documented procedures, with pooled connections that outlive the first. On f9b920d the older process is stranded instead.
Control: the alias is in the file from the start.
"""

from rig import CONTROL, Node, Query, expect, main, until


def case(site):
    old = site.postgres()
    old.sql("CREATE TABLE t (v int)", "CREATE DATABASE reports")
    new = old.backup(standby=True).start()

    def configure(server, databases):
        return site.write("node.toml", f'upstream = "{server.url()}"\ndatabases = {databases}\n')

    aliases = '["bi=reports"]'
    node = Node(site, "", ["--config", configure(old, aliases if CONTROL else "[]")])
    del node.command[2:4]  # the upstream comes from the file
    clients = {"older": node.start().wire()}
    configure(old, aliases)
    node.console("UPGRADE")
    clients["newest"], console = node.wire(), node.wire(database="pgcarpool")
    for client in clients.values():
        client.must("INSERT INTO t VALUES (1)")
    until(lambda: old.sql("SELECT FROM pg_stat_replication WHERE state = 'streaming'"))

    console.must("PAUSE")
    for client in clients.values():
        client.send(Query("INSERT INTO t VALUES (2)"))
    old.stop()
    new.promote()
    configure(new, aliases)
    console.must("RELOAD")
    console.must("RESUME")

    replies = {process: client.read() for process, client in clients.items()}
    expect(all(reply.ok for reply in replies.values()), f"held inserts, by their client's process: {replies}")


main(case)
