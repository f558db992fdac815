"""`explain` exits with 0 and says "Merged" for the reads of a SERIALIZABLE role, or of one with a short statement_timeout. No node merges those.
It says so too for a read that the role has no right to make.

Control: the roles have no such defaults, and have the right.
Found by a model testing the operator's tools.
"""

import subprocess

from rig import CONTROL, PGCARPOOL, SYNC, Bind, Execute, Parse, expect, main

READ = "SELECT v FROM t WHERE id = $1"
MERGED = 'pgcarpool_reads_total{outcome="merged"}'


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (id int PRIMARY KEY, v int)", "CREATE ROLE readers", "GRANT SELECT ON t TO readers")
    node, wrong = site.proxy(server, "--convoy-from", 0), []  # so that all reads merge that can
    for role, change in (
        ("careful", "ALTER ROLE careful SET default_transaction_isolation = serializable"),
        ("hasty", "ALTER ROLE hasty SET statement_timeout = '80ms'"),
        ("stranger", "REVOKE readers FROM stranger"),
    ):
        server.sql(f"CREATE ROLE {role} LOGIN IN ROLE readers")
        if not CONTROL:
            server.sql(change)
        status = subprocess.run([PGCARPOOL, "explain", "--upstream", server.url(role), READ], check=False, capture_output=True, timeout=60).returncode
        client, before = node.wire(role), node.count(MERGED)
        for i in range(300):
            client.send(Parse(READ), Bind(i), Execute(), SYNC).read()
        merged = node.count(MERGED) - before
        if (status == 0) != (merged > 0):
            wrong.append(f"after {change} explain exits with {status}, and {merged:.0f} of 300 reads are merged")
    expect(not wrong, "; ".join(wrong))


main(case)
