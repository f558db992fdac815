"""A client logs in with `statement_timeout=300ms`, and borrows backends. In a transaction it sends RESET ALL, and then
`SET statement_timeout = 0` for a long job. After the COMMIT the node has forgotten that SET: SHOW gives 300ms, and the job gets 57014.
With a default of the role as the value that is set, a client loses its limit in the same way.

Control: the value that is set is one hour.
Found by a model testing rights and shared backends.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(max_connections=25)
    server.sql("CREATE ROLE app LOGIN; CREATE TABLE t (v int); GRANT ALL ON t TO app")
    node = site.proxy(server)
    crowd = [node.wire(user="app", options=f"-c app.tenant={n}") for n in range(40)]
    for client in crowd * 3:
        for sql in ("BEGIN", "TABLE t", "COMMIT"):
            client.must(sql)
    for client in crowd:
        client.must("SELECT 2")
    assert node.count("pgcarpool_session_lent_leases_total"), "nothing was lent"

    def play(endpoint):
        client = endpoint.wire(user="app", options="-c app.tenant=0 -c statement_timeout=300ms")
        for sql in ("BEGIN", "TABLE t", "RESET ALL", f"SET statement_timeout = {3600000 if CONTROL else 0}", "COMMIT"):
            client.must(sql)
        return client.must("SHOW statement_timeout"), client.query("SELECT pg_sleep(1)").code

    proxied = play(node)
    for client in crowd:
        client.close()
    same(play(server), proxied, "the setting, and the error of a job of a second")


main(case)
