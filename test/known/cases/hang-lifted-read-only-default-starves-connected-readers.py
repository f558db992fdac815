"""A role's read-only default is lifted, and nobody is terminated; its connected readers get no new backend, so they wait for each other's transactions.

Control: the default stays.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE history (n int); GRANT ALL ON history TO PUBLIC")

    def play(target, role):
        server.sql(f"CREATE ROLE {role} LOGIN", f"ALTER ROLE {role} SET default_transaction_read_only = on")
        readers = [target.wire(user=role) for _ in range(6)]
        for reader in readers:
            reader.must("SELECT count(*) FROM history")
        if not CONTROL:
            server.sql(f"ALTER ROLE {role} RESET default_transaction_read_only")
        return [reader.query("BEGIN; SELECT count(*) FROM history").code for reader in readers]

    same(play(server, "direct"), play(site.proxy(server, "--backend-wait", "3s"), "proxied"), "errors of six readers")


main(case)
