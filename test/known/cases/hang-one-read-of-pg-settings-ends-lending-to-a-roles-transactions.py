"""Sixty tenants give their search_path at login, and take turns at short transactions on twelve backends. The node logs in for most of them.

Only merged statements borrow backends, so this needs no read of pg_settings, which was its first trigger.
Control: the tenants make that setting by SET.
Found by a model trying suspected losses.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE TABLE t (n int)")
    node = site.proxy(server, "--max-backends=12")
    clients = [node.wire(**({} if CONTROL else {"search_path": f"t{n},public"})) for n in range(60)]
    for n, client in enumerate(clients if CONTROL else []):
        client.must(f"SET search_path = t{n}, public")

    def logins():
        before = node.count("pgcarpool_backend_dials_total")
        for client in clients:
            for sql in "BEGIN", "SELECT count(*) FROM t", "COMMIT":
                client.must(sql)
        return node.count("pgcarpool_backend_dials_total") - before

    least = min(logins() for _ in range(3))
    expect(least < len(clients) / 4, f"{len(clients)} transactions cost {least:.0f} logins")


main(case)
