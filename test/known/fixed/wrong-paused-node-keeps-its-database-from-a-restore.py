"""A paused node keeps the URL's database from being dropped or renamed, so a restore of `pg_dumpall --clean` doubles its rows.

The operator pauses the node, as one would for a restore, and runs the script directly on the server. DROP DATABASE fails with
55006 after 5 s, psql goes on and exits with 0, and the dump's rows land on top of the old ones. Without the pause all is well.

Who meets it: plain use. New since f9b920d, which lets the database go in a pause.
Control: no PAUSE.
"""

import subprocess

from rig import CONTROL, HOST, PGBIN, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE payment AS SELECT 1 AS id")
    login = ["-h", HOST, "-U", "postgres", "-p", str(server.port)]
    script = subprocess.check_output([f"{PGBIN}/pg_dumpall", "--clean", "--if-exists", *login], text=True)
    node = site.proxy(server)
    if not CONTROL:
        node.console("PAUSE")
    done = subprocess.run([f"{PGBIN}/psql", "-X", *login, "-d", "template1"], input=script, capture_output=True, text=True, check=True)
    rows = server.sql("TABLE payment")
    expect(rows == [("1",)], f"the restored table has {rows}; psql said {[line for line in done.stderr.splitlines() if 'accessed' in line]}")


main(case)
