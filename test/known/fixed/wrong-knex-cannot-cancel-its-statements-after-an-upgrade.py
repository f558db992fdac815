"""After UPGRADE, pg_cancel_backend and pg_terminate_backend fail with 0A000 for every client of the node's other process, whose statement runs on.

Knex's .timeout(ms, {cancel: true}) opens a new connection and sends SELECT pg_cancel_backend($1); with the process ID that the busy one got at
login. After an upgrade a new connection always goes to the new process, while the pool's stay on the old one, for as long as they live. So each
such timeout gets "process ID .. is not that of a client of this pgcarpool node", and its statement is not cancelled. The same holds from the old
process to the new. A cancel request does reach the other process. Seen with Knex 3.3 on node-postgres 8.23; these are its messages.

Who meets it: an ordinary operation. Any application that cancels by SQL, from an upgrade until its old connections are gone.
Control: no upgrade.
"""

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE job (n int)")
    node = site.proxy(server)
    pooled, holder = node.wire(), server.wire()
    pooled.must("SELECT count(*) FROM job")
    if not CONTROL:
        node.console("UPGRADE")

    holder.must("BEGIN; LOCK job")
    pooled.send(Query("INSERT INTO job SELECT generate_series(1, 3)"))
    if not until(lambda: server.sql("SELECT FROM pg_locks WHERE NOT granted")):
        raise RuntimeError("the insert does not wait")
    cancel = node.wire().execute("SELECT pg_cancel_backend($1);", int.from_bytes(pooled.key[:4], "big"))
    if cancel.ok:
        until(lambda: not server.sql("SELECT FROM pg_locks WHERE NOT granted"))
    holder.must("COMMIT")
    insert = pooled.read()
    expect(
        cancel.ok and insert.code == "57014", f"the cancel got {cancel}, and its target {insert}; {server.value('SELECT count(*) FROM job')} rows are stored"
    )


main(case)
