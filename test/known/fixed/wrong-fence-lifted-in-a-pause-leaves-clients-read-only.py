"""A client that logged in under a read-only default is ended if that is lifted, and its role's sessions are ended, during a pause.

Control: the node is not paused.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN; ALTER ROLE app SET default_transaction_read_only = on; CREATE TABLE history (n int); GRANT ALL ON history TO app")
    node = site.proxy(server)
    clients = [target.wire(user="app") for target in (server, node)]
    for client in clients:
        client.must("SELECT count(*) FROM history")
    if not CONTROL:
        node.console("PAUSE")
    server.sql("ALTER ROLE app RESET default_transaction_read_only", "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'app'")
    if not CONTROL:
        node.console("RESUME")
    same(*[client.query("INSERT INTO history VALUES (1)").code for client in clients])


main(case)
