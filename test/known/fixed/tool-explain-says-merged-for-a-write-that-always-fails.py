"""`explain` prints "Merged" and exits with 0 for a role that has no right to the table, or is read-only. Each such insert fails, and none shares a commit.

So it does not catch the wrong role or URL, which its page warns of.

Who meets it: plain use.
Control: the table is missing instead, which is reported.
"""

import os
import subprocess

from rig import CONTROL, PGCARPOOL, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE stranger LOGIN; CREATE ROLE reader LOGIN; ALTER ROLE reader SET default_transaction_read_only = on")
    if not CONTROL:
        server.sql("CREATE TABLE event (n int); GRANT ALL ON event TO reader")
    insert, wrong = "INSERT INTO event VALUES ($1)", {}
    for role in "stranger", "reader":
        command = [PGCARPOOL, "explain", "--upstream", server.url(role), insert]
        if subprocess.run(command, capture_output=True, env={"PATH": os.defpath, "HOME": site.dir}, check=False).returncode == 0:
            wrong[role] = server.wire(role).execute(insert, 1).code
    expect(not wrong, f"explain says Merged for roles whose inserts get these errors: {wrong}")


main(case)
