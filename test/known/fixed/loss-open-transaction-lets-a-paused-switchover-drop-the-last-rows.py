"""A planned switchover in a pause goes to a standby that lacks a row which was confirmed seconds before, because some direct client has a transaction open.

The standby has fallen behind. The operator sends PAUSE, fences the primary by default_transaction_read_only, promotes, and sends RESUME. The node has seen
the row at several health checks, and the old primary still answers and has it, so the manual's guard should say "lacks rows that ... has", as it does in the control.
But while any transaction that has written is open, the node's record of the primary's progress stops one check short of the last commit, however long
that is ago. So it takes the standby and opens, and the row is lost although nothing has failed.

Control: no transaction is open.
Found by a model testing the operator's tools.
"""

from rig import CONTROL, HOST, expect, main, until


def case(site):
    primary = site.postgres(autovacuum="off")
    primary.sql("CREATE TABLE t (what text)", "CREATE TABLE job (n int)")
    link, standby = site.relay(primary), primary.backup(standby=True)
    with open(f"{standby.data}/postgresql.auto.conf", "a") as file:
        file.write(f"primary_conninfo = 'host={HOST} port={link.port} user=postgres'\n")
    standby.start()
    node = site.proxy(f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable")
    client, console, job = node.wire(), node.wire(database="pgcarpool"), primary.wire()
    if not CONTROL:
        job.must("BEGIN; INSERT INTO job VALUES (1)")
    client.must("INSERT INTO t VALUES ('earlier')")
    primary.await_check()
    if not until(lambda: standby.sql("TABLE t"), 60):
        raise RuntimeError("the standby does not follow")

    link.down.clear()
    client.must("INSERT INTO t VALUES ('confirmed')")
    primary.await_check()
    console.must("PAUSE")
    primary.sql("ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()")
    until(lambda: "read-only" in node.log(), 60)
    link.target = site.port()  # where nothing listens
    link.cut()
    standby.promote()
    console.must("RESUME")

    if not until(lambda: node.ready() or "lacks rows" in node.get("/readyz")[1], 60):
        raise RuntimeError(f"the node neither moves nor names the old primary: {node.get('/readyz')[1]}")
    if not node.ready():
        return f"the node refuses: {node.get('/readyz')[1]}"
    rows = node.sql("TABLE t")
    expect(len(rows) == 2, f"the node has opened on a server with {rows}, while the fenced primary answers and has {primary.sql('TABLE t')}")


main(case)
